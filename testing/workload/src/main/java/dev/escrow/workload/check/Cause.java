package dev.escrow.workload.check;

/** Why an attempt was late. It excuses nothing. {@code journal/late-answers.md} weighs each. */
public enum Cause {
  // No service could be both right and on time in these.

  /** Every route to some site had just grown longer, and for 200 ms that looks like a cut. */
  DELAY_STEP,
  /** Its caller left before an answer was due, since added travel had extended its time. */
  LONG_DELAY,
  /** It was a new yes, and one sync at a slow site and the trip there never fitted in its time. */
  SLOW_DISKS,
  /** News of the cut took so long that a step in delay could not yet be ruled out. */
  FAR_CUT,
  /** A one-way cut had just closed both ways, which looks like its heal and a step in delay. */
  WIDER_CUT,
  /** A cut caught a racer's verdict on its way, and the loser may already have been refused. */
  RACE_CUT_SHORT,

  // A better service could, or it is not shown that none could.

  /** It would have been a delay step, a far cut or a wider cut, but for up to 80 ms. */
  SLACK,
  /**
   * One link had just grown slower, but a third site could have shown in time that it was no cut.
   */
  LINK_STEP,
  /** While partitioned, its minted ID had to go to a far site and back. */
  FAR_DECIDER,
  /** Some site's disks were slow, but one sync there would have fitted, or none was needed. */
  EXTRA_SYNC,
  /** Units had to make a further trip, on a route with no time for one. */
  EXTRA_HOP,
  /** The site that decides its ID had been fenced, or had yet to join. */
  ABSENT_DECIDER,
  /** It needed no other site's rights, and some fault was near. */
  BYSTANDER,
  /** Some fault was near, but none of the above fits. */
  UNEXPLAINED,
  /** Nothing was wrong at all. */
  NO_FAULT;

  public boolean isLimit() {
    return switch (this) {
      case DELAY_STEP, LONG_DELAY, SLOW_DISKS, FAR_CUT, WIDER_CUT, RACE_CUT_SHORT -> true;
      case SLACK,
          LINK_STEP,
          FAR_DECIDER,
          EXTRA_SYNC,
          EXTRA_HOP,
          ABSENT_DECIDER,
          BYSTANDER,
          UNEXPLAINED,
          NO_FAULT ->
          false;
    };
  }
}
