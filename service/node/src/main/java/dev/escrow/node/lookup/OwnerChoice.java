package dev.escrow.node.lookup;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;
import static java.util.Comparator.comparingInt;

import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Ownership;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Whom this node asks about each slice, by how the other nodes have answered it.
 *
 * <p>It asks the owner that has lately answered soonest, which spares slow machines and those with
 * other duties. One that lets a question down is <i>avoided</i> until it gives findings again, for
 * which it is sent empty questions. An avoided node that gives no sign of being able to answer is
 * <i>gone</i>.
 */
final class OwnerChoice {
  private static final long PROBE_EVERY_NANOS = Millis.toNanos(40);
  private static final long GONE_AFTER_NANOS = Millis.toNanos(100);

  private static final long LEAST_PATIENCE_NANOS = Millis.toNanos(8);
  private static final long MOST_PATIENCE_NANOS = Millis.toNanos(40);
  private static final int ROUND_TRIPS_OF_PATIENCE = 3;
  private static final int SMOOTHED_REPLIES = 32;

  /** An owner's own round trip follows fewer replies, so that it soon sheds what is too much. */
  private static final int SMOOTHED_REPLIES_OF_ONE = 4;

  /** An owner that is passed over seems quicker by this part, so that each is tried in the end. */
  private static final int FORGIVEN_PART = 32;

  /**
   * One owner is asked so often in a row, unless it becomes slow. Each question then carries TCP's
   * acknowledgement of the last reply, which would otherwise be a packet of its own.
   */
  private static final int QUESTIONS_IN_A_ROW = 16;

  private static final int ROUND_TRIPS_OF_A_SLOW_OWNER = 2;

  private static final class Avoided {
    long probedNanos;

    /** When it was first avoided, or last said that it was only busy. */
    long aliveNanos;

    Avoided(long nowNanos) {
      probedNanos = nowNanos;
      aliveNanos = nowNanos;
    }
  }

  private final int self;
  private final Map<Integer, Avoided> avoided = new HashMap<>();
  private final long[] roundTripNanosByNode = new long[Cluster.MAX_NODES_PER_SITE];
  private final int[] standInBySlice = new int[Ownership.MOST_SLICES];
  private final int[] lastBySlice = new int[Ownership.MOST_SLICES];
  private final int[] questionsLeftBySlice = new int[Ownership.MOST_SLICES];
  private Ownership ownership;
  private long roundTripNanos;

  OwnerChoice(int self, Ownership ownership) {
    this.self = self;
    this.ownership = ownership;

    Arrays.fill(standInBySlice, NOBODY);
  }

  Ownership ownership() {
    return ownership;
  }

  void adopt(Ownership changed) {
    if (changed.sliceCount() != ownership.sliceCount()) {
      Arrays.fill(standInBySlice, NOBODY);
    }
    ownership = changed;
  }

  /** How long findings have lately taken to come. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  /** How long a question waits for one owner before it goes to the next. */
  long patienceNanos() {
    return Math.clamp(
        ROUND_TRIPS_OF_PATIENCE * roundTripNanos, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
  }

  /**
   * The slice's quickest owner that is not avoided, or {@code NOBODY}. A node that owns every ID
   * asks only itself. Otherwise the leader is asked last, since its processor limits the site.
   *
   * @param probe is given each avoided owner that is due for an empty question
   */
  int next(int slice, int leader, long nowNanos, IntConsumer probe) {
    List<Integer> owners =
        ownership.sliceCount() == 1 ? List.of(self) : ownership.ownersBySlice().get(slice);
    probeAvoided(owners, nowNanos, probe);
    int last = lastBySlice[slice];
    if (questionsLeftBySlice[slice]-- > 0
        && owners.contains(last)
        && !hasUntried(owners, leader)
        && !avoided.containsKey(last)
        && costOf(last, leader) <= ROUND_TRIPS_OF_A_SLOW_OWNER * roundTripNanos) {
      return last;
    }
    questionsLeftBySlice[slice] = QUESTIONS_IN_A_ROW - 1;
    lastBySlice[slice] = quickest(slice, owners, leader);
    return lastBySlice[slice];
  }

  private boolean hasUntried(List<Integer> owners, int leader) {
    for (int owner : owners) {
      if (costOf(owner, leader) == 0 && !avoided.containsKey(owner)) {
        return true;
      }
    }
    return false;
  }

  private int quickest(int slice, List<Integer> owners, int leader) {
    int chosen = NOBODY;
    for (int owner : owners) {
      roundTripNanosByNode[owner] -= roundTripNanosByNode[owner] / FORGIVEN_PART;
      if (!avoided.containsKey(owner)
          && (chosen == NOBODY || costOf(owner, leader) < costOf(chosen, leader))) {
        chosen = owner;
        standInBySlice[slice] = NOBODY;
      }
    }
    return chosen;
  }

  private long costOf(int owner, int leader) {
    return owner == leader ? Long.MAX_VALUE : roundTripNanosByNode[owner];
  }

  private void probeAvoided(List<Integer> owners, long nowNanos, IntConsumer probe) {
    for (int owner : owners) {
      Avoided node = avoided.get(owner);
      if (node != null && nowNanos - node.probedNanos >= PROBE_EVERY_NANOS) {
        node.probedNanos = nowNanos;
        probe.accept(owner);
      }
    }
  }

  /**
   * The node that a leader insists on when it avoids all of a slice's owners. That is the slice's
   * stand-in if it has one, then an owner that is only busy, and otherwise a new stand-in.
   *
   * @param inTouch the followers that have lately answered the leader's log
   */
  int lastResort(int slice, List<Integer> inTouch, long nowNanos) {
    int standIn = standInBySlice[slice];
    // This node never seems gone to itself, so it looks for another each time.
    if (standIn != NOBODY && standIn != self && !isGone(standIn, inTouch, nowNanos)) {
      return standIn;
    }
    standInBySlice[slice] = NOBODY;
    List<List<Integer>> freeBySlice =
        ownership.ownersBySlice().stream().map(owners -> free(owners, inTouch, nowNanos)).toList();
    if (!freeBySlice.get(slice).isEmpty()) {
      return firstButSelf(freeBySlice.get(slice));
    }
    // A team may have fewer nodes left than there are slices. This one then serves the rest.
    standInBySlice[slice] =
        firstButSelf(freeBySlice.stream().max(comparingInt(List::size)).orElseThrow());
    return standInBySlice[slice];
  }

  /** Those that are not gone, and do not stand in for another slice. */
  private List<Integer> free(List<Integer> owners, List<Integer> inTouch, long nowNanos) {
    return owners.stream()
        .filter(owner -> !isGone(owner, inTouch, nowNanos))
        .filter(owner -> Arrays.stream(standInBySlice).noneMatch(standIn -> standIn == owner))
        .toList();
  }

  private int firstButSelf(List<Integer> nodes) {
    return nodes.stream().filter(node -> node != self).findFirst().orElse(self);
  }

  private boolean isGone(int node, List<Integer> inTouch, long nowNanos) {
    Avoided silent = avoided.get(node);
    return node != self
        && (!inTouch.contains(node)
            || (silent != null && nowNanos - silent.aliveNanos >= GONE_AFTER_NANOS));
  }

  void noteFindings(int node, long tookNanos) {
    avoided.remove(node);
    long sampleNanos = Math.clamp(tookNanos, 0, MOST_PATIENCE_NANOS);
    roundTripNanosByNode[node] +=
        (sampleNanos - roundTripNanosByNode[node]) / SMOOTHED_REPLIES_OF_ONE;
    roundTripNanos += (sampleNanos - roundTripNanos) / SMOOTHED_REPLIES;
  }

  void noteBusy(int node, long nowNanos) {
    avoid(node, nowNanos).aliveNanos = nowNanos;
  }

  /** The node has not replied in time, or its reply was of no use. */
  void noteFailure(int node, long nowNanos) {
    avoid(node, nowNanos);
  }

  private Avoided avoid(int node, long nowNanos) {
    return avoided.computeIfAbsent(node, _ -> new Avoided(nowNanos));
  }
}
