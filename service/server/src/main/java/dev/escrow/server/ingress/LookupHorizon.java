package dev.escrow.server.ingress;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;

/**
 * How far back a lookup's {@code not_found} holds. That is the retention period, except after the
 * period has been lengthened: forgotten IDs do not come back, so the horizon then takes one new
 * period to reach it.
 */
public final class LookupHorizon {
  private LookupHorizon() {}

  /** Whether the reply says that an ID was not charged. */
  public static boolean appliesTo(Reply reply) {
    return reply instanceof Reply.Problem problem
        && problem.code() == Code.NOT_FOUND
        && !problem.equals(Reply.Problem.NO_SUCH_HOLD)
        && !problem.equals(Reply.Problem.NO_SUCH_PURCHASE);
  }

  /** The ledger's {@code not_found} as callers get it. */
  public static Reply.Problem notCharged(long withinSeconds) {
    return new Reply.Problem(
        Code.NOT_FOUND,
        "this ID was not charged in the last "
            + withinSeconds
            + " seconds; an own ID that was charged before that may have been forgotten");
  }
}
