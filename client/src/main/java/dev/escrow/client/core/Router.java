package dev.escrow.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.api.NodeClock;
import dev.escrow.api.NodeHint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for attempts that are not pinned, and which links to keep open.
 *
 * <p>In a small site the leader is best, which saves a hop. The leader of a large one has enough to
 * do, and reading a call costs more than deciding it. So there every client uses the same few
 * followers, the <i>fronts</i>, which the leader names. They pass on many clients' calls in few
 * messages.
 *
 * <p>Failing those, any node will do that leads or can forward. During an election the choice is no
 * node: an attempt held here leaves the moment that there is a leader, while one forwarded to the
 * old leader could not be retried until its deadline.
 */
final class Router {
  /** How long an election may take. After it, any node is asked, so that callers hear why not. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1000);

  /** Followers give up on a silent leader within 375 ms, unless their site has been overloaded. */
  private static final long NOTICING_NANOS = MILLISECONDS.toNanos(380);

  private static final long BUSY_QUIET_NANOS = MILLISECONDS.toNanos(40);

  /** A large site's other nodes get only pinned attempts, and each probe costs them two packets. */
  private static final long SPARE_QUIET_NANOS = MILLISECONDS.toNanos(2000);

  private static final long AVOIDED_NANOS = MILLISECONDS.toNanos(1000);
  private static final long UNUSED_NANOS = MILLISECONDS.toNanos(30_000);

  private static final int LARGE_SITE_NODES = 8;
  private static final int MIN_FRONTS = 4;

  /** How good a node is to send to, from worst to best. */
  private enum Fitness {
    SILENT,
    NOT_READY,
    LEADERLESS,
    SERVES,
    PREFERRED
  }

  private final List<Link> links;
  private final Timers timers;

  private final List<Link> fronts = new ArrayList<>();

  /** The places in the list of the fronts, and of the nodes that would be fronts if they worked. */
  private final BitSet dialled = new BitSet();

  /** See {@link NodeHint#fronts}. */
  private long named;

  private final int firstNode;
  private long askedGapNanos;
  private Link best;
  private Fitness bestFitness = Fitness.SILENT;
  private long lastServedNanos;
  private int lastScouted;
  private @Nullable Link avoided;
  private long avoidedNanos;
  private boolean isDivided;

  /** Clients start at different nodes, so that they do not all lean on the same follower. */
  Router(List<Link> links, Timers timers, int firstNode) {
    this.links = links;
    this.timers = timers;
    this.best = links.get(firstNode);
    this.firstNode = firstNode;
    this.lastScouted = firstNode;
    this.lastServedNanos = timers.nanos();
    best.maybeOpen();
    chooseFronts();
  }

  /** A node may then have a stream for each part, and most of them are spare. */
  void noteDivided() {
    isDivided = true;
  }

  private boolean isLargeSite() {
    return links.size() >= LARGE_SITE_NODES;
  }

  /**
   * Takes the fronts that the leader has named, and makes up for any that do not work with the last
   * working followers of the list. The nodes passed over are still dialled, so that they resume
   * when they can.
   */
  private void chooseFronts() {
    NodeHint latest = best.hint();
    named = latest == null || latest.fronts() == 0 ? named : latest.fronts();
    fronts.clear();
    dialled.clear();
    if (!isLargeSite()) {
      return;
    }
    links.stream().filter(this::isNamed).forEach(this::offerAsFront);
    int wanted =
        named != 0 ? Long.bitCount(named) : Math.max(MIN_FRONTS, (int) Math.sqrt(links.size()));
    for (int node = links.size() - 1; node >= 0 && fronts.size() < wanted; node--) {
      if (!isNamed(links.get(node))) {
        offerAsFront(links.get(node));
      }
    }
  }

  private boolean isNamed(Link link) {
    return link.number() < Long.SIZE && (named >>> link.number() & 1) != 0;
  }

  private void offerAsFront(Link link) {
    NodeHint hint = link.hint();
    if (hint == null ? !link.hasFailed() : hint.ready() && hint.leader() != hint.number()) {
      fronts.add(link);
    }
    link.maybeOpen();
    dialled.set(link.node);
  }

  /** Where the waiting attempts go now, or null if they should wait. */
  @Nullable Link choice(Queues waiting) {
    return switch (bestFitness) {
      case PREFERRED -> askedGapNanos > 0 ? ownFront(waiting) : leastBusy(waiting);
      case SERVES -> best;
      case LEADERLESS, NOT_READY -> timers.nanos() - lastServedNanos > PATIENCE_NANOS ? best : null;
      case SILENT -> null;
    };
  }

  /**
   * While the fronts are crowded, each client keeps to one of them. Its replies then share packets,
   * and it need not probe the others. One that falls quiet gets no more calls.
   */
  private Link ownFront(Queues waiting) {
    Link own = fronts.isEmpty() ? best : fronts.get(firstNode % fronts.size());
    boolean answers = own.sent == 0 || timers.nanos() - own.heardNanos() < BUSY_QUIET_NANOS;
    return answers && own.takesAnyOf(waiting) && !avoids(own) && fitness(own) == Fitness.PREFERRED
        ? own
        : leastBusy(waiting);
  }

  /** A front that stalls thus gets no more calls, long before it is known to have failed. */
  private Link leastBusy(Queues waiting) {
    Link choice = best;
    for (Link front : fronts) {
      if (front.takesAnyOf(waiting)
          && !avoids(front)
          && (front.sent < choice.sent || !choice.takesAnyOf(waiting) || avoids(choice))
          && fitness(front) == Fitness.PREFERRED) {
        choice = front;
      }
    }
    return choice;
  }

  private boolean avoids(Link link) {
    return link == avoided && timers.nanos() - avoidedNanos < AVOIDED_NANOS;
  }

  /** The longest gap between batches that a front asks for, or a small site's best node. */
  long askedGapNanos() {
    return askedGapNanos;
  }

  int lastTried() {
    return best.node;
  }

  boolean hearsAnyNode() {
    return bestFitness != Fitness.SILENT;
  }

  /**
   * Whether an objection speaks for the site. One node's does not, since that node may have missed
   * a new key, or be listed by mistake.
   */
  boolean siteObjects(Link objector, long calledNanos) {
    return !hearsAnyNode()
        && (2 * links.stream().filter(Link::objects).count() > links.size()
            || links.stream()
                .allMatch(link -> link.objects() || link.hasEndedSince(objector, calledNanos)));
  }

  /** Passes this front over for a while, in place of any other, if another front has room. */
  void avoid(Link link) {
    avoided = link;
    avoidedNanos = timers.nanos();
  }

  void reconsider() {
    if (bestFitness.compareTo(Fitness.SERVES) >= 0) {
      lastServedNanos = timers.nanos();
    }
    chooseFronts();
    bestFitness = fitness(best);
    for (Link link : links) {
      Fitness fitness = fitness(link);
      if (fitness.compareTo(bestFitness) > 0) {
        best = link;
        bestFitness = fitness;
      }
    }
    if (bestFitness != Fitness.PREFERRED) {
      links.forEach(this::followHint);
    }
  }

  /** Runs on each tick. */
  void maintain(boolean attemptsWait) {
    askedGapNanos = 0;
    for (Link front : fronts.isEmpty() ? List.of(best) : fronts) {
      NodeHint hint = front.hint();
      askedGapNanos = Math.max(askedGapNanos, hint == null ? 0 : hint.batchGapNanos());
    }
    boolean searching = bestFitness != Fitness.PREFERRED;
    boolean urgent = searching && (attemptsWait || best.attempts > 0);
    int open = 0;
    for (Link link : links) {
      link.watch(urgent ? 0 : quietNanos(link, searching));
      open += link.isOpen() ? 1 : 0;
    }
    // One link besides the leader's stays open, to hear at once who follows it.
    if (searching || open < 2) {
      scout();
    } else if (open > 2) {
      links.stream()
          .filter(link -> link != best && !dialled.get(link.node))
          .filter(link -> link.isOpen() && link.unusedFor(UNUSED_NANOS))
          .findFirst()
          .ifPresent(Link::close);
    }
    reconsider();
  }

  /** How long the node may be quiet before it is probed. */
  private long quietNanos(Link link, boolean searching) {
    if (link.attempts > 0) {
      return BUSY_QUIET_NANOS;
    }
    boolean isSpare =
        isLargeSite() && !searching && link != best && !dialled.get(link.node) && !isLeader(link);
    return isDivided && isSpare ? SPARE_QUIET_NANOS : NodeClock.FRESH_NANOS;
  }

  private boolean isLeader(Link link) {
    NodeHint hint = best.hint();
    return hint != null && hint.leader() == link.number();
  }

  /** Opens one more link, taking the nodes in turn. */
  void scout() {
    for (int tried = 0; tried < links.size(); tried++) {
      lastScouted = (lastScouted + 1) % links.size();
      if (links.get(lastScouted).maybeOpen()) {
        return;
      }
    }
  }

  private void followHint(Link from) {
    NodeHint hint = from.hint();
    if (hint != null) {
      links.stream().filter(link -> link.number() == hint.leader()).forEach(Link::maybeOpen);
    }
  }

  private Fitness fitness(Link link) {
    NodeHint hint = link.hint();
    if (hint == null) {
      return Fitness.SILENT;
    }
    if (!hint.ready()) {
      return Fitness.NOT_READY;
    }
    if (hint.leader() == hint.number()) {
      return isLargeSite() ? Fitness.SERVES : Fitness.PREFERRED;
    }
    if (hint.leader() < 0 || mayNotKnowOfLoss(link, hint.leader())) {
      return Fitness.LEADERLESS;
    }
    return fronts.contains(link) ? Fitness.PREFERRED : Fitness.SERVES;
  }

  /**
   * We may notice a leader's death before its followers do. If one still names it after it would
   * have noticed, only our own route is lost.
   */
  private boolean mayNotKnowOfLoss(Link follower, int leader) {
    long knownNanos = follower.heardNanos() - NOTICING_NANOS;
    return links.stream()
        .anyMatch(link -> link.number() == leader && link.wasLostAfter(knownNanos));
  }
}
