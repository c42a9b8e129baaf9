package dev.escrow.cli;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "buy",
    description = "Add units to an account. The first purchase opens it.",
    footer = {"", "Example: ./escrow buy acme 1000 --site iad --id order-17"})
final class BuyCommand extends UnitsCommand {
  @Option(
      names = "--expires-at",
      paramLabel = "TIME",
      description = "When an archiver is to withdraw what is left of it, in RFC 3339.")
  @Nullable String expiresAt;

  BuyCommand() {
    super(Call.Kind.PURCHASE, "bought");
  }

  @Override
  Reply send(EscrowClient client, String sentId, long sentUnits) {
    return client.call(
        Call.purchase(account, sentId, sentUnits)
            .expiringAt(BalanceLines.expiryOf(expiresAt))
            .awaitingDecision());
  }
}
