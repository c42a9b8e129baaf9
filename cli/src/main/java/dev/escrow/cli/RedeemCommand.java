package dev.escrow.cli;

import dev.escrow.api.Call;
import picocli.CommandLine.Command;

@Command(
    name = "redeem",
    description = "Spend an account's units, all or nothing.",
    footer = {"", "Example: ./escrow redeem acme 3 --site fra --id job-1234"})
final class RedeemCommand extends UnitsCommand {
  RedeemCommand() {
    super(Call.Kind.REDEEM, "redeemed");
  }
}
