package dev.escrow.cli;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "withdraw",
    description = "Take units out of an account, even a frozen one.",
    footer = {"", "Example: ./escrow withdraw acme 500 --id chargeback-77"})
final class WithdrawCommand extends UnitsCommand {
  private static final Duration SECOND_LOOK = Duration.ofSeconds(3);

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
    // An earlier run may have taken another amount than is available now.
    Optional<Reply> earlier = id == null ? Optional.empty() : earlierRun(client, id);
    if (earlier.isPresent()) {
      return earlier.get();
    }
    Reply read = completeBalance(client, account);
    if (!(read instanceof Reply.Balance balance)) {
      return read;
    }
    Call most = Call.withdraw(account, sentId, sentUnits);
    if (id == null) {
      return take(client, cluster.site(), most, balance);
    }
    // A site that has joined since an earlier run has not heard that its ID is cancelled.
    List<String> members =
        cluster.sites().keySet().stream().filter(balance.held()::containsKey).toList();
    String oldest = members.isEmpty() ? cluster.site() : members.getFirst();
    try (EscrowClient atOldest = cluster.connect(oldest)) {
      Reply reply = take(atOldest, oldest, most, balance);
      if (has(Code.UNAVAILABLE, reply) && !oldest.equals(cluster.site())) {
        reply = take(client, cluster.site(), most, balance); // That site may be draining.
      }
      boolean isRerun = has(Code.CANCELLED, reply);
      return isRerun || balance.available() == 0 ? useUp(id, balance, isRerun) : reply;
    }
  }

  /**
   * What it took, or why that is unknown. For a retention period after a fence, a lookup that finds
   * nothing stays undecided, since the lost site may have charged the ID. If that goes on while all
   * members answer, the command does as a plain withdrawal does.
   */
  private Optional<Reply> earlierRun(EscrowClient client, String usedId) throws IOException {
    Reply earlier = client.lookupWithdrawal(account, usedId);
    if (has(Code.UNAVAILABLE, earlier)
        && completeBalance(client, account) instanceof Reply.Balance
        && DefaultSite.knowsOfAFence(cluster)) {
      earlier = client.call(Call.lookupWithdrawal(account, usedId), SECOND_LOOK);
      return Optional.of(earlier)
          .filter(it -> !has(Code.UNAVAILABLE, it) && !has(Code.NOT_FOUND, it));
    }
    return Optional.of(earlier).filter(it -> !has(Code.NOT_FOUND, it));
  }

  private static boolean has(Code code, Reply reply) {
    return reply instanceof Reply.Problem problem && problem.code() == code;
  }

  /** A run that takes nothing cancels its ID at every member, since a rerun may go to any. */
  private Reply useUp(String usedId, Reply.Balance balance, boolean isRerun) throws IOException {
    Set<String> members = new TreeSet<>(balance.held().keySet());
    Set<String> unknown = new TreeSet<>(members);
    unknown.removeAll(cluster.sites().keySet());
    if (!unknown.isEmpty() && !isRerun && MintedId.parse(usedId) == null) {
      return new Reply.Problem(
          Code.INVALID,
          "nothing is available, and the ID cannot be used up without the addresses of %s; give --config, or --at for every site"
              .formatted(String.join(", ", unknown)));
    }
    members.removeAll(unknown);
    for (String site : members) {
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
