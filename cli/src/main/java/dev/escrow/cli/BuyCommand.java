package dev.escrow.cli;

import dev.escrow.api.Call;
import picocli.CommandLine.Command;

@Command(
    name = "buy",
    description = "Add units to an account. The first purchase opens it.",
    footer = {"", "Example: ./escrow buy acme 1000 --site iad --id order-17"})
final class BuyCommand extends UnitsCommand {
  BuyCommand() {
    super(Call.Kind.PURCHASE, "bought");
  }
}
