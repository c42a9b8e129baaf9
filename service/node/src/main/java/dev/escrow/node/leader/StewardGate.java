package dev.escrow.node.leader;

import dev.escrow.api.Priority;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Timing;
import dev.escrow.node.pace.DelayLimit;
import dev.escrow.node.request.Attempt;
import java.util.List;
import java.util.stream.Stream;

/**
 * Limits the calls that one leader has waiting for one steward.
 *
 * <p>It takes any burst until many calls are late, or the site's own commits show that they will
 * be. From then on each group of calls keeps to a {@link DelayLimit} of its own, until nobody has
 * been turned away for a while. Those limits converge on equal shares, so a group that asks for
 * less than its share is hardly turned away. Calls are grouped by whether they read, whether they
 * are retries, whether their token is {@linkplain Attempt#modest modest}, and their account's rank
 * in {@link AccountDemand}.
 */
final class StewardGate {
  /** A queue may add a quarter of the promised wait. Retries get half of that, and so yield. */
  private static final long SLACK_NANOS = Timing.CONNECTED_PATIENCE_NANOS / 4;

  /** At the asking site, the steward, the other sites and the steward again. */
  private static final int COMMITS_PER_VERDICT = 4;

  /** Each group may have so many calls open. */
  private static final int FEWEST = 64;

  /** Fewer late calls than this are no sign of overload, and do no harm. */
  private static final int MANY = 4 * FEWEST;

  /** Longer than the library's longest back-off, so that the limits outlast the retries. */
  private static final long LIMITING_NANOS = Millis.toNanos(2_000);

  private static final int GROUPS_PER_PRIORITY = 2 * AccountDemand.RANKS;

  /** One call that is counted, until it ends. */
  final class Place {
    private final List<DelayLimit> ofItsKind;
    private final DelayLimit limit;
    private final long slot;
    private final long beganNanos;

    private Place(Attempt attempt, long beganNanos) {
      ofItsKind = limitsOfKind(attempt);
      limit = limitOf(attempt);
      this.beganNanos = beganNanos;
      slot = limit.begin(1);
      open++;
      demand.note(attempt.request.account());
    }

    /**
     * Its verdict needed a word from every site. A group that began amid a queue must know too. A
     * route that is first timed amid a queue is taken to be no longer than is likely, or that queue
     * would pass for distance.
     */
    void wentTheWholeRoute(long nowNanos) {
      long tookNanos = nowNanos - beganNanos;
      for (DelayLimit each : ofItsKind) {
        boolean isTrusted = open < MANY || each.knowsRoute();
        each.time(isTrusted ? tookNanos : Math.min(tookNanos, likelyRouteNanos));
      }
    }

    void end(boolean wasServed) {
      limit.end(slot, 1, wasServed);
      open--;
    }
  }

  private final List<DelayLimit> ofReads = newLimits();
  private final List<DelayLimit> ofRedemptions = newLimits();
  private final List<DelayLimit> limits =
      Stream.concat(ofReads.stream(), ofRedemptions.stream()).toList();
  private final AccountDemand demand = new AccountDemand();
  private final long listedRouteNanos;
  private long likelyRouteNanos;
  private int open;
  private long limitingNanosLeft;

  /**
   * @param listedRouteNanos what the cluster file implies, which stands in until calls are timed
   */
  StewardGate(long listedRouteNanos) {
    this.listedRouteNanos = listedRouteNanos;
    likelyRouteNanos = listedRouteNanos;
  }

  boolean isLimiting() {
    return limitingNanosLeft > 0;
  }

  /**
   * Saying no prolongs the limits.
   *
   * @param entriesAreDelayed whether retries must keep to their floor, as all of the backlog does
   */
  boolean hasRoomFor(Attempt attempt, boolean entriesAreDelayed) {
    if (!isLimiting()) {
      return true;
    }
    DelayLimit limit = limitOf(attempt);
    boolean yields = entriesAreDelayed && attempt.priority == Priority.OVERDUE;
    if (limit.roomFor(1) > 0 && !(yields && limit.open() >= FEWEST)) {
      return true;
    }
    demand.note(attempt.request.account());
    limitingNanosLeft = LIMITING_NANOS;
    return false;
  }

  Place count(Attempt attempt, long nowNanos) {
    return new Place(attempt, nowNanos);
  }

  private DelayLimit limitOf(Attempt attempt) {
    int group = 2 * demand.rankOf(attempt.request.account()) + (attempt.modest ? 0 : 1);
    return limitsOfKind(attempt).get(GROUPS_PER_PRIORITY * attempt.priority.ordinal() + group);
  }

  private List<DelayLimit> limitsOfKind(Attempt attempt) {
    return attempt.isRead() ? ofReads : ofRedemptions;
  }

  private static List<DelayLimit> newLimits() {
    return Priority.ALL.stream()
        .flatMap(priority -> Stream.generate(() -> newLimit(priority)).limit(GROUPS_PER_PRIORITY))
        .toList();
  }

  private static DelayLimit newLimit(Priority priority) {
    long slackNanos = priority == Priority.FRESH ? SLACK_NANOS : SLACK_NANOS / 2;
    return new DelayLimit(
        Timing.CONNECTED_PATIENCE_NANOS - 2 * SLACK_NANOS + slackNanos, slackNanos, FEWEST);
  }

  /**
   * @param addedNanos what slow links are known to add to a verdict
   * @param syncNanos what this site's syncs take. Under any load each of a verdict's commits first
   *     waits for the one in flight
   * @param excessNanos how much longer than their least this site's commits take, which warns of a
   *     flood before its first calls are late
   */
  void pass(long elapsedNanos, long addedNanos, long syncNanos, long excessNanos) {
    likelyRouteNanos = listedRouteNanos + addedNanos + COMMITS_PER_VERDICT * syncNanos;
    // What a route takes beyond its travel is commits, whose disks may be slower than this one.
    long commitsNanos = leastRouteNanos() - listedRouteNanos - addedNanos;
    long batchingNanos = Math.max(COMMITS_PER_VERDICT * syncNanos, commitsNanos / 2);
    boolean commitsAreSlow = COMMITS_PER_VERDICT * excessNanos >= 2 * SLACK_NANOS;
    limitingNanosLeft = Math.max(0, limitingNanosLeft - elapsedNanos);
    demand.pass(elapsedNanos);
    int late = 0;
    for (DelayLimit limit : limits) {
      limit.pass(elapsedNanos, batchingNanos);
      if (open >= MANY) {
        long routeNanos = limit.routeNanos() > 0 ? limit.routeNanos() : listedRouteNanos;
        late +=
            limit.openLongerThan(
                Math.max(
                    Timing.CONNECTED_PATIENCE_NANOS + addedNanos,
                    routeNanos + batchingNanos + 2 * SLACK_NANOS));
      }
    }
    if (late >= Math.max(MANY, open / 8) || (open >= MANY && commitsAreSlow)) {
      limitingNanosLeft = LIMITING_NANOS;
    }
  }

  /** Of either kind, since the other may have been timed only amid a flood. */
  private long leastRouteNanos() {
    long readNanos = ofReads.getFirst().routeNanos();
    long redemptionNanos = ofRedemptions.getFirst().routeNanos();
    long lesserNanos = Math.min(readNanos, redemptionNanos);
    return lesserNanos > 0 ? lesserNanos : Math.max(readNanos, redemptionNanos);
  }

  /** See {@link DelayLimit#relearn}. */
  void relearn() {
    limits.forEach(DelayLimit::relearn);
  }
}
