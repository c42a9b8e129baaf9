package dev.escrow.simulator;

import java.util.List;

/**
 * A crash that lies in wait for one step of the first transfer after {@code afterS}. A step lasts a
 * millisecond or so, and crashes at random times would seldom hit it.
 *
 * @param wholeSite whether all of the site's nodes lose power, or only its leader
 */
public record Ambush(double afterS, Step step, boolean wholeSite, double forS) {
  /** The steps of a transfer, each with the site that has most to forget. */
  public enum Step {
    /** The sender has debited the rights, and sent nothing. */
    DEBITED,
    /** The sender has just put them on the wire. */
    SENT,
    /** The receiver has them, but not yet safely in its log. */
    ARRIVED,
    /** The receiver has credited them, and told nobody. */
    CREDITED,
    /** The sender has just dropped them from its outbox. */
    CONFIRMED
  }

  static Ambush random(Dice dice, double durationS) {
    return new Ambush(
        dice.upTo(durationS),
        dice.oneOf(List.of(Step.values())),
        dice.chance(0.4),
        dice.scale(0.02, 2));
  }
}
