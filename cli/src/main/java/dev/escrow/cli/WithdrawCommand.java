package dev.escrow.cli;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "withdraw",
    description = "Take units out of an account, even a frozen one.",
    footer = {"", "Example: ./escrow withdraw acme 500 --id chargeback-77"})
final class WithdrawCommand extends UnitsCommand {
  // It is off because a withdrawal is all or nothing, and reading the balance adds a wide-area
  // round
  // trip. Turn it on for a chargeback. See journal/withdrawals-and-freezes.md.
  @Option(
      names = "--up-to",
      description = "Take what is available, if that is less. Freeze the account first.")
  boolean upTo;

  WithdrawCommand() {
    super(Call.Kind.WITHDRAW, "withdrew");
  }

  @Override
  Reply send(EscrowClient client, String sentId, long sentUnits) throws IOException {
    if (!upTo || Call.withdraw(account, sentId, sentUnits).problem() != null) {
      return super.send(client, sentId, sentUnits);
    }
    if (id != null) {
      // An earlier run may have taken another amount than is available now.
      Reply earlier = client.lookupWithdrawal(account, id);
      if (!(earlier instanceof Reply.Problem problem && problem.code() == Code.NOT_FOUND)) {
        return earlier;
      }
    }
    Reply read = completeBalance(client, account);
    if (!(read instanceof Reply.Balance balance)) {
      return read;
    }
    Reply reply = take(client, cluster.site(), Call.withdraw(account, sentId, sentUnits), balance);
    boolean isRerun = reply instanceof Reply.Problem problem && problem.code() == Code.CANCELLED;
    return id != null && (isRerun || balance.available() == 0)
        ? useUp(id, balance, isRerun)
        : reply;
  }

  /** A run that takes nothing cancels its ID at every site, since a rerun may go to any. */
  private Reply useUp(String usedId, Reply.Balance balance, boolean isRerun) throws IOException {
    for (String site : cluster.sites().keySet()) {
      if (balance.held().containsKey(site)) {
        try (EscrowClient client = cluster.connect(site)) {
          Reply reply = client.call(Call.cancelWithdrawal(account, usedId));
          if (!(reply instanceof Reply.Cancellation cancellation)) {
            return reply;
          }
          if (!cancellation.cancelled()) {
            return new Reply.Yes(cancellation.units(), cancellation.site(), true);
          }
        }
      }
    }
    return new Reply.Yes(0, cluster.site(), isRerun);
  }

  /**
   * Makes that withdrawal for no more than is available. If that is nothing, it gives a yes for 0.
   */
  static Reply takeAvailable(EscrowClient client, String site, Call most) {
    Reply read = completeBalance(client, most.account());
    return read instanceof Reply.Balance balance ? take(client, site, most, balance) : read;
  }

  private static Reply take(EscrowClient client, String site, Call most, Reply.Balance balance) {
    long units = Math.min(most.units(), balance.available());
    return units == 0
        ? new Reply.Yes(0, site, false)
        : client.call(Call.withdraw(most.account(), most.id(), units).awaitingDecision());
  }

  /** A {@link Reply.Balance} or a {@link Reply.Problem}. */
  static Reply completeBalance(EscrowClient client, String account) {
    Reply read = client.balance(account);
    return read instanceof Reply.PartialBalance
        ? new Reply.Problem(
            Code.UNAVAILABLE,
            "the balance is not known while a site is out of reach or catching up")
        : read;
  }
}
