package dev.escrow.node.wan;

import dev.escrow.node.config.Millis;
import dev.escrow.node.wire.Packet;

/**
 * Notices that a link's connection delivers nothing while its datagrams get there and back, as when
 * a firewall blocks TCP alone. A connection that is only slow still makes headway.
 */
final class ConnectionWatch {
  /** Three times what an idle connection leaves between packets. */
  private static final long BLOCKED_NANOS = Millis.toNanos(1_500);

  /** Lost packets can hold a connection up for a while, but not for so long. */
  private static final long ALARM_NANOS = Millis.toNanos(10_000);

  /** The times in a packet are rounded, so they may seem to move by less than this. */
  private static final long ROUNDING_NANOS = Millis.toNanos(10);

  /** When the latest packet left that the connection has delivered. */
  private long deliveredNanos;

  private final long startedNanos;
  private long headwayNanos;
  private long stalledNanos;

  /** A new leader takes the other end's word until it has had time to see for itself. */
  private boolean presumedBlocked;

  ConnectionWatch(long nowNanos) {
    startedNanos = nowNanos;
    deliveredNanos = nowNanos;
    headwayNanos = nowNanos;
  }

  /** See {@link Packet#connectionLagMillis}. */
  void heard(long echoedNanos, Packet packet, long nowNanos) {
    presumedBlocked = packet.connectionIsBlocked() && nowNanos - startedNanos < 3 * BLOCKED_NANOS;
    int lagMillis = packet.connectionLagMillis();
    long sentNanos = echoedNanos - Millis.toNanos(lagMillis);
    if (lagMillis < Packet.ECHO_MILLIS - 1 && sentNanos - deliveredNanos > ROUNDING_NANOS) {
      deliveredNanos = sentNanos;
      headwayNanos = nowNanos;
    }
    stalledNanos = nowNanos - headwayNanos;
  }

  /** Time in which nothing else gets through either does not count. */
  void excuse(long nowNanos) {
    headwayNanos = nowNanos - stalledNanos;
  }

  boolean isBlocked() {
    return presumedBlocked || hasStalled();
  }

  /** Whether this end has itself seen that it is blocked. */
  boolean hasStalled() {
    return stalledNanos >= BLOCKED_NANOS;
  }

  boolean isLongBlocked() {
    return stalledNanos >= ALARM_NANOS;
  }
}
