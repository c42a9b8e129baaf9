package dev.escrow.ledger.billing;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.ChargeRefunded;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.proto.RefundsState;
import org.jspecify.annotations.Nullable;

/** One caller's refund, and what the sites' replies have shown so far. */
final class RefundCall {
  /** A site that takes longer is behind a backlog. It is not waited for once the units are back. */
  private static final long PATIENCE_MILLIS = 1_000;

  final long ticket;
  final Key account;
  private final long totalUnits;

  private final long sinceMillis;

  /** The sites that were told and have not replied, a bit each. */
  private int unrepliedSites;

  /** Those of them that have been in reach throughout. */
  private int awaitedSites;

  private long earlierTotal;
  private long givenBack;
  private boolean isFull;

  RefundCall(long ticket, Key account, long totalUnits, long sinceMillis, int sites) {
    this.ticket = ticket;
    this.account = account;
    this.totalUnits = totalUnits;

    this.sinceMillis = sinceMillis;
    unrepliedSites = sites;
    awaitedSites = sites;
  }

  void onReply(int from, ChargeRefunded reply) {
    unrepliedSites &= ~(1 << from);
    awaitOnly(unrepliedSites);
    earlierTotal = Math.max(earlierTotal, reply.earlierTotal());
    givenBack += reply.share();
    isFull |= reply.isFull();
  }

  void awaitOnly(int sites) {
    awaitedSites &= sites;
  }

  boolean isOverdue(long nowMillis) {
    return nowMillis - sinceMillis >= PATIENCE_MILLIS;
  }

  /** Null while it must wait. */
  @Nullable Answer answer(long nowMillis, Roster roster) {
    boolean isPaid = givenBack >= totalUnits;
    if (awaitedSites != 0 && !(isPaid && isOverdue(nowMillis))) {
      return null;
    }
    if (isFull) {
      return No.ACCOUNT_FULL;
    }
    boolean allHaveReplied = (unrepliedSites & roster.members()) == 0;
    if (!isPaid) {
      // A payer that is out of reach may be fenced before it hears of the refund.
      return allHaveReplied ? No.NOT_REFUNDABLE : No.UNDECIDED;
    }
    return new Answer.Refunded(
        Math.max(totalUnits, earlierTotal), allHaveReplied, earlierTotal >= totalUnits);
  }

  RefundsState.Call save() {
    return RefundsState.Call.newBuilder()
        .setTicket(ticket)
        .setAccount(account.toProto())
        .setTotalUnits(totalUnits)
        .setSinceMillis(sinceMillis)
        .setUnrepliedSites(unrepliedSites)
        .setAwaitedSites(awaitedSites)
        .setEarlierTotal(earlierTotal)
        .setGivenBack(givenBack)
        .setIsFull(isFull)
        .build();
  }

  static RefundCall load(RefundsState.Call saved) {
    var call =
        new RefundCall(
            saved.getTicket(),
            Key.of(saved.getAccount()),
            saved.getTotalUnits(),
            saved.getSinceMillis(),
            saved.getUnrepliedSites());
    call.awaitedSites = saved.getAwaitedSites();
    call.earlierTotal = saved.getEarlierTotal();
    call.givenBack = saved.getGivenBack();
    call.isFull = saved.getIsFull();
    return call;
  }
}
