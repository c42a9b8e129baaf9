package dev.escrow.node.leader;

import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.model.Digest;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Millis;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A leader's comparison of the members' {@link ReplicaSummary summaries}. The leader writes into
 * the log only what a majority of the members has, since its own cluster file or state may be the
 * wrong one.
 *
 * <ul>
 *   <li>The retention period changes only to a figure that a majority's files give. A new site
 *       whose files have no such figure begins with the longest, which drops no ID early.
 *   <li>A digest that a majority has goes into the next entry. Any replica that has another halts
 *       at that entry, this one included.
 *   <li>The feed keeps as many bytes as a majority can keep. A member that has not been heard from
 *       counts as able to keep it all, since a trimmed event is gone for good.
 *   <li>Once unarchived events crowd a member's disk, the site takes new writes only if a majority
 *       is known to have room.
 * </ul>
 */
public final class ReplicaComparison {
  private static final long PERIOD_NANOS = Millis.toNanos(250);

  private final ReplicatedLog log;
  private final Ledger ledger;
  private final Topology file;

  private int members;
  private List<ReplicaSummary> summaries = List.of();
  private long comparedNanos;

  private long retentionSeconds;
  private long feedBytes;
  private boolean feedCrowdsDisks;
  private boolean retentionChanged;
  private boolean timingIsProposed;

  /** Null from its proposal until the next round has been compared. */
  private @Nullable Digest agreedDigest;

  private long proposedRound = -1;
  private boolean digestsDiffer;

  ReplicaComparison(ReplicatedLog log, Ledger ledger, Topology file, long nowNanos) {
    this.log = log;
    this.ledger = ledger;
    this.file = file;
    readSummaries(nowNanos);
    List<Long> figures = retentionFigures();
    long fallback =
        ledger.hasEntries() ? ledger.topology().retentionSeconds() : Collections.max(figures);
    retentionSeconds = ofMajority(figures).orElse(fallback);
  }

  void tick(long nowNanos) {
    if (nowNanos - comparedNanos >= PERIOD_NANOS) {
      readSummaries(nowNanos);
      compareRetention();
      compareDigests();
    }
  }

  private void readSummaries(long nowNanos) {
    List<byte[]> byMember = log.summaries();
    members = byMember.size();
    summaries = byMember.stream().map(ReplicaSummary::decode).flatMap(Optional::stream).toList();
    comparedNanos = nowNanos;
    feedBytes =
        summaries.stream()
            .map(ReplicaSummary::feedBytes)
            .sorted()
            .skip((members - 1) / 2)
            .findFirst()
            .orElse(Entry.WHOLE_FEED);
    long crowded = summaries.stream().filter(ReplicaSummary::feedCrowdsDisk).count();
    feedCrowdsDisks = crowded > 0 && summaries.size() - crowded <= members / 2;
  }

  /** The level by which the site takes in work. */
  DiskSpace space() {
    DiskSpace space = log.majoritySpace();
    return feedCrowdsDisks && space == DiskSpace.AMPLE ? DiskSpace.LOW : space;
  }

  /** See {@link Entry#feedBytes}. */
  long feedBytes() {
    return feedBytes;
  }

  private List<Long> retentionFigures() {
    return summaries.stream().map(ReplicaSummary::retentionSeconds).toList();
  }

  private void compareRetention() {
    long agreed = ofMajority(retentionFigures()).orElse(retentionSeconds);
    if (agreed != retentionSeconds) {
      retentionSeconds = agreed;
      retentionChanged = true;
    }
  }

  private void compareDigests() {
    long round = ledger.digest().round();
    List<Digest> digests =
        summaries.stream()
            .map(ReplicaSummary::digest)
            .filter(digest -> digest.round() == round && round > proposedRound)
            .toList();
    agreedDigest = ofMajority(digests).orElse(null);
    digestsDiffer = digests.stream().distinct().count() > 1;
  }

  private <T> Optional<T> ofMajority(List<T> values) {
    return values.stream()
        .distinct()
        .filter(value -> Collections.frequency(values, value) > members / 2)
        .findFirst();
  }

  /** While all digests are equal, the agreed one waits for an entry that is needed anyway. */
  boolean needsAnEntry() {
    return retentionChanged || (digestsDiffer && agreedDigest != null);
  }

  /** The timing for the next entry, unless the log already has it from this leader. */
  Topology.@Nullable Timing takeTiming() {
    boolean due = !timingIsProposed || retentionChanged;
    timingIsProposed = true;
    retentionChanged = false;
    return due
        ? new Topology.Timing(file.sites(), file.founders(), file.rttMillis(), retentionSeconds)
        : null;
  }

  /** The digest for the next entry, if one is due. */
  @Nullable Digest takeAgreedDigest() {
    Digest agreed = agreedDigest;
    if (agreed != null) {
      proposedRound = agreed.round();
      agreedDigest = null;
      digestsDiffer = false;
    }
    return agreed;
  }

  public Optional<String> alarm() {
    return digestsDiffer && agreedDigest == null
        ? Optional.of(
            "this site's nodes differ in their state, and no majority agrees; start any that are down on their own disks, so that a majority can decide")
        : Optional.empty();
  }
}
