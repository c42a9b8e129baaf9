package dev.escrow.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How many calls a sender may have open at a node: a client at its door, or a follower at its
 * leader. The rest wait at the sender, or are turned away there, since a node that has to read a
 * call in order to refuse it can be kept full by retries alone.
 *
 * <p>With its answers the node says how far behind it is, and the window is steered so as to keep
 * that near a target (after FAST TCP, Wei et al., 2006). The sender's own timings would not do,
 * because a call that waits for another site is slow without being in anybody's way.
 *
 * <p>A sender has one window for each {@link Priority}.
 */
public final class Window {
  /** A third of a second of a site's peak, so that calls that wait on the WAN hold nobody up. */
  public static final int WIDEST = 32_768;

  private static final int NARROWEST = 256;

  /** A new leader or a restarted node is cold, and all its senders have calls saved up for it. */
  private static final int FIRST = 4096;

  /** Enough that the node never runs out of work, and little enough that a yes is in time. */
  private static final long TARGET_NANOS = MILLISECONDS.toNanos(50);

  /**
   * Where both priorities wait in one queue, as at a door, retries give way at a third of the
   * target. If they kept that queue at the target, the fresh calls' window would narrow to nothing.
   */
  private static final int FRESH_WEIGHT = 3;

  /** The window changes by at most a factor of e in this time. */
  private static final double AGILITY_NANOS = MILLISECONDS.toNanos(100);

  private static final double MAX_STEP = 0.3;

  /** A node that is behind for less than this has only paused, and nobody need hold back. */
  private static final long HICCUP_NANOS = MILLISECONDS.toNanos(150);

  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(120);
  private static final long STANDING_NANOS = MILLISECONDS.toNanos(450);

  /** The many senders of overdue calls share little capacity, so each starts and ends lower. */
  private static final int OVERDUE_DIVISOR = 4;

  private final Priority priority;
  private final int narrowest;

  /** While that window holds calls back, this one is at its narrowest. */
  private @Nullable Window before;

  private double size;
  private int openCalls;
  private long steeredNanos;
  private boolean behind;
  private long behindSinceNanos;
  private boolean holding;
  private long holdingSinceNanos;
  private long standingUntilNanos;

  /** One for each priority, in their order. */
  public static List<Window> forEachPriority(long nowNanos) {
    var fresh = new Window(Priority.FRESH, nowNanos);
    var overdue = new Window(Priority.OVERDUE, nowNanos);
    overdue.before = fresh;
    return List.of(fresh, overdue);
  }

  public Window(Priority priority, long nowNanos) {
    this.priority = priority;
    int divisor = priority == Priority.FRESH ? 1 : OVERDUE_DIVISOR;
    narrowest = NARROWEST / divisor;
    size = (double) FIRST / divisor;
    steeredNanos = nowNanos;
    standingUntilNanos = nowNanos;
  }

  /** Takes the node's word, before the answers that came with it are taken off the open calls. */
  public void steer(Behind node, long nowNanos) {
    double steps = (nowNanos - steeredNanos) / AGILITY_NANOS;
    steeredNanos = nowNanos;
    if (priority == Priority.FRESH) {
      steerFresh(node.freshNanos(), steps, nowNanos);
    } else {
      steerOverdue(Math.max(node.overdueNanos(), FRESH_WEIGHT * node.freshNanos()), steps);
    }
  }

  /**
   * Retries come by the hundred thousand, so a window that had widened unused would flood the node.
   * It follows the number that is open, and that would wait for the target, by Little's law. The
   * few more make the senders converge on equal shares.
   */
  private void steerOverdue(long behindNanos, double steps) {
    double fitting =
        narrowest + openCalls * Math.max(0.25, 2.0 * TARGET_NANOS / (TARGET_NANOS + behindNanos));
    double least = behindNanos < TARGET_NANOS / 2 ? (double) FIRST / OVERDUE_DIVISOR : narrowest;
    size += (Math.max(least, Math.min(fitting, WIDEST)) - size) * Math.min(steps, MAX_STEP);
  }

  /** It is wide at rest, since a burst of fresh calls must not wait for it. */
  private void steerFresh(long behindNanos, double steps, long nowNanos) {
    double slack = Math.max(-1, 1 - (double) behindNanos / TARGET_NANOS);
    if (!behind) {
      behindSinceNanos = nowNanos;
    }
    behind = slack < 0;
    if (behind && !holding && nowNanos - behindSinceNanos < HICCUP_NANOS) {
      return;
    }
    if (behind || holding) {
      // Under pressure a long silence is one piece of news. Otherwise it means that all is well.
      steps = Math.min(steps, MAX_STEP);
    }
    double next = (behind ? Math.min(size, openCalls) : size) * Math.exp(slack * steps);
    size = Math.max(narrowest, Math.min(next, WIDEST));
  }

  public void callSent() {
    openCalls++;
  }

  public void callEnded() {
    openCalls--;
  }

  public void callsSent(int count) {
    openCalls += count;
  }

  public void callsEnded(int count) {
    openCalls -= count;
  }

  /** How many more calls may be sent, if it {@link #hasRoom}. */
  public int room() {
    return (int) Math.ceil(usable() - openCalls);
  }

  public boolean hasRoom() {
    return openCalls < usable();
  }

  private double usable() {
    return before != null && before.holding ? narrowest : size;
  }

  /** Follows each round of sending: whether any call was left behind for want of room. */
  public void noteHolding(boolean callsAreHeld, long nowNanos) {
    if (!holding) {
      holdingSinceNanos = nowNanos;
    } else if (hasStood(nowNanos)) {
      standingUntilNanos = nowNanos + 2 * STANDING_NANOS; // Until a new one could have stood.
    }
    holding = callsAreHeld;
  }

  public boolean isHolding() {
    return holding;
  }

  /** How much of a waiting call's delay is this window's doing, and not an election's, say. */
  public long heldNanos(long arrivedNanos, long nowNanos) {
    return holding ? Math.min(nowNanos - arrivedNanos, nowNanos - holdingSinceNanos) : 0;
  }

  /**
   * What a stall has piled up is sent, since it soon drains. Only a standing queue of fresh calls
   * is cut short, and calls so old that they would run out of time at the node. A queue that stood
   * a moment ago still does, though a large batch of answers may have emptied it meanwhile.
   */
  public boolean turnsAway(long arrivedNanos, long nowNanos) {
    boolean standing = standingUntilNanos - nowNanos > 0 || hasStood(nowNanos);
    return holding
        && nowNanos - arrivedNanos
            > (standing && priority == Priority.FRESH ? PATIENCE_NANOS : STANDING_NANOS);
  }

  private boolean hasStood(long nowNanos) {
    return holding && nowNanos - holdingSinceNanos > STANDING_NANOS;
  }
}
