package dev.escrow.workload.check;

/** Why an attempt was late. It excuses nothing. {@code journal/late-answers.md} weighs each. */
public enum Cause {
  // No service could be both right and on time in most of these.

  /** Every route to some site had just grown longer, and for 200 ms that looks like a cut. */
  DELAY_STEP,
  /** Added delay had extended its time beyond its caller's timeout. */
  LONG_DELAY,
  /** One sync at some site, and the shortest trip there and back, took longer than it had. */
  SLOW_DISKS,
  /** News of the cut took so long that a step in delay could not yet be ruled out. */
  FAR_CUT,
  /** A one-way cut had just closed both ways, which looks like its heal and a step in delay. */
  WIDER_CUT,
  /** A cut caught a racer's verdict on its way, and the loser may already have been refused. */
  RACE_CUT_SHORT,

  // A better service could.

  /** It would have been a delay step, a far cut or a wider cut, but for up to 80 ms. */
  SLACK,
  /** While partitioned, its minted ID had to go to a far site and back. */
  FAR_DECIDER,
  /** Some site's disks were slow, but one sync there would have fitted. */
  EXTRA_SYNC,
  /** Units had to make a further trip, on a route with no time for one. */
  EXTRA_HOP,
  /** Some fault was near, but none of the above fits. */
  UNEXPLAINED,
  /** Nothing was wrong at all. */
  NO_FAULT
}
