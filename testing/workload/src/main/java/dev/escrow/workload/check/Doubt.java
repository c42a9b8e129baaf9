package dev.escrow.workload.check;

import dev.escrow.api.Call;

/**
 * The most that requests without a final answer may have added to each of an account's totals,
 * beyond what clients know.
 *
 * @param withdrawn the part of {@code redeemed} that withdrawals may have taken
 * @param reserved what may still be in holds
 * @param taken what may be gone from the available units, although the books count it as available
 * @param frozen whether a freeze may still apply
 */
record Doubt(
    long bought,
    long refunded,
    long redeemed,
    long withdrawn,
    long reserved,
    long taken,
    boolean frozen) {
  static final Doubt NONE = new Doubt(0, 0, 0, 0, 0, 0, false);

  static Doubt of(Request request) {
    Call call = request.call;
    long units = request.unitsInDoubt();
    boolean isOpen = request.earliest(Attempt::isFinal) == null;
    if (request.hold != null) {
      long held = isOpen ? request.hold.call.units() : 0;
      return new Doubt(0, 0, units, 0, held, held, false);
    }
    return switch (call.kind()) {
      case PURCHASE -> new Doubt(units, 0, 0, 0, 0, 0, false);
      case REFUND -> new Doubt(0, units, 0, 0, 0, 0, false);
      case REDEEM -> new Doubt(0, 0, units, 0, 0, units, false);
      case WITHDRAW -> new Doubt(0, 0, units, units, 0, units, false);
      case HOLD -> new Doubt(0, 0, 0, 0, units, units, false);
      case FREEZE, UNFREEZE -> new Doubt(0, 0, 0, 0, 0, 0, isOpen);
      default -> NONE;
    };
  }

  Doubt plus(Doubt other) {
    return new Doubt(
        bought + other.bought,
        refunded + other.refunded,
        redeemed + other.redeemed,
        withdrawn + other.withdrawn,
        reserved + other.reserved,
        taken + other.taken,
        frozen || other.frozen);
  }
}
