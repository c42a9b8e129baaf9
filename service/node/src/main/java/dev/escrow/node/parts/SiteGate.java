package dev.escrow.node.parts;

import dev.escrow.host.Loop;
import dev.escrow.ledger.membership.Retirement;
import dev.escrow.node.config.Millis;
import dev.escrow.raft.shared.SharedLog;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Makes the stop of one part the stop of its site.
 *
 * <p>When a site's disks have been restored, other sites contradict only the parts that had spoken
 * since the copy. Any other part must not go on from the copy either, or the newest disks would in
 * turn be older than the other sites remember. So a site that starts holds every part back until
 * each has had time to be contradicted. See journal/bug-stopped-site-serves-on.md.
 */
public final class SiteGate {
  /** Time for the farthest site's word to arrive, and for the stop to pass through the log. */
  private static final long LISTEN_NANOS = Millis.toNanos(1_000);

  /** A part that has had no primary for so long keeps the others waiting no longer. */
  private static final long PATIENCE_NANOS = Millis.toNanos(10_000);

  private final Loop loop;
  private final SharedLog shared;
  private final int parts;
  private final Set<Integer> left = ConcurrentHashMap.newKeySet();
  private boolean isOpen;
  private long unheardNanos;

  /** When some part that is still awaited was last seen without a primary. */
  private long unledNanos;

  /**
   * @param mayBeRestored false if this node began with an empty disk, or there is no other site
   */
  public SiteGate(Loop loop, SharedLog shared, int parts, boolean mayBeRestored) {
    this.loop = loop;
    this.shared = shared;
    this.parts = parts;
    isOpen = !mayBeRestored;
    unheardNanos = loop.nanos();
    unledNanos = unheardNanos;
  }

  /**
   * A part that has left the cluster is soon told that it is fenced. That stops no other, since
   * they have yet to follow it. For any thread.
   */
  public void noteRetirement(int part, Retirement.Stage stage) {
    if (stage == Retirement.Stage.LEFT) {
      left.add(part);
    }
  }

  /** Call it several times a second. */
  public SiteState look() {
    isOpen = isOpen || shared.log().joinedWorkingSite() || allHaveListened(loop.nanos());
    if (IntStream.range(0, parts)
        .anyMatch(part -> shared.hasStopped(part) && !left.contains(part))) {
      return SiteState.STOPPED;
    }
    return isOpen ? SiteState.RUNNING : SiteState.STARTING;
  }

  private boolean allHaveListened(long nowNanos) {
    boolean isHeard = shared.silenceNanos() < LISTEN_NANOS;
    if (!isHeard) {
      unheardNanos = nowNanos;
    }
    if (!isHeard || !IntStream.range(0, parts).allMatch(shared::isLed)) {
      unledNanos = nowNanos;
    }
    return nowNanos - unledNanos >= LISTEN_NANOS || nowNanos - unheardNanos >= PATIENCE_NANOS;
  }
}
