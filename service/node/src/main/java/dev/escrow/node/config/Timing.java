package dev.escrow.node.config;

/**
 * The deadlines of a call, which follow from the two times that the contract promises, and the
 * silences by which a node judges its leader.
 */
public final class Timing {
  /** Promise 4: a connected site answers within this time. */
  private static final long CONNECTED_PROMISE_NANOS = Millis.toNanos(500);

  /** Promise 5: a partitioned site answers within this time. */
  private static final long PARTITIONED_PROMISE_NANOS = Millis.toNanos(200);

  /** A node looks at its deadlines this often, so it may pass one by as much. */
  public static final long TICK_NANOS = Millis.toNanos(10);

  /** The least that the trips from a caller and back take. */
  private static final long SHORTEST_TRIPS_NANOS = Millis.toNanos(4);

  /** The same on a busy node. */
  private static final long TRIPS_NANOS = Millis.toNanos(30);

  /** A pause of the node or its caller that a promise should survive. */
  private static final long PAUSE_NANOS = Millis.toNanos(10);

  /** How long a connected site waits for a decision. */
  public static final long CONNECTED_PATIENCE_NANOS =
      CONNECTED_PROMISE_NANOS - TICK_NANOS - TRIPS_NANOS;

  /**
   * A write that may be in a log is awaited beyond the promise, however short its deadline. Its
   * retry could only start the same wide-area wait again.
   */
  public static final long ENTERED_PATIENCE_NANOS = CONNECTED_PROMISE_NANOS + Millis.toNanos(100);

  /** How long a partitioned site waits for a reachable one. The contract states this figure. */
  public static final long PARTITIONED_PATIENCE_NANOS =
      PARTITIONED_PROMISE_NANOS - TICK_NANOS - TRIPS_NANOS - PAUSE_NANOS;

  /** The same with no slack, for a call that could never be answered otherwise. */
  public static final long LAST_MOMENT_NANOS =
      PARTITIONED_PROMISE_NANOS - TICK_NANOS - SHORTEST_TRIPS_NANOS;

  /** A node that has heard no leader for this long has missed two heartbeats. */
  public static final long LEADER_DOUBTED_NANOS = Millis.toNanos(55);

  /** A site that has had no leader for this long is down. */
  public static final long SITE_DOWN_NANOS = Millis.toNanos(1_500);

  private Timing() {}
}
