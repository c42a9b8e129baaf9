package dev.escrow.node.leader;

import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.model.Digest;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Millis;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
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
 *
 * <p>A part's members are only its team, most of which may be down. So it goes by the files of the
 * whole site, and by the digests and disks of the teammates that are at work.
 */
public final class ReplicaComparison {
  private static final long PERIOD_NANOS = Millis.toNanos(250);

  /** A team's last node would otherwise agree with itself, and halt the others as they return. */
  private static final int FEWEST_JUDGES = 3;

  /** What some nodes have said, and how many could have. */
  private record Votes<T>(List<T> values, int voters) {
    static <T> Votes<T> decode(List<byte[]> byNode, Function<byte[], Optional<T>> decoder) {
      return new Votes<>(
          byNode.stream().map(decoder).flatMap(Optional::stream).toList(), byNode.size());
    }

    Optional<T> ofMajority() {
      return values.stream()
          .distinct()
          .filter(value -> Collections.frequency(values, value) > voters / 2)
          .findFirst();
    }

    <U> Votes<U> map(Function<T, U> figure) {
      return new Votes<>(values.stream().map(figure).toList(), voters);
    }

    long keptByMajority(Function<T, Long> feedBytes) {
      return values.stream()
          .map(feedBytes)
          .sorted()
          .skip(Math.max(0, voters - 1) / 2)
          .findFirst()
          .orElse(Entry.WHOLE_FEED);
    }
  }

  private final ReplicatedLog log;
  private final Ledger ledger;
  private final Topology file;

  private Votes<Long> retentionFigures = new Votes<>(List.of(), 0);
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
    if (ledger.hasEntries()) {
      retentionSeconds = retentionFigures.ofMajority().orElse(ledger.topology().retentionSeconds());
    } else {
      retentionSeconds =
          retentionFigures.ofMajority().orElse(Collections.max(retentionFigures.values));
    }
  }

  void tick(long nowNanos) {
    if (nowNanos - comparedNanos >= PERIOD_NANOS) {
      readSummaries(nowNanos);
      compareRetention();
      compareDigests();
    }
  }

  private void readSummaries(long nowNanos) {
    comparedNanos = nowNanos;
    Optional<List<byte[]>> census =
        ledger.hasEntries() && ledger.activeVersion() >= ProtocolVersion.FOURTH
            ? log.settingsOfSite()
            : Optional.empty();
    Votes<ReplicaSummary> disks =
        Votes.decode(
            census.isEmpty() ? log.summaries() : log.summariesAtWork(), ReplicaSummary::decode);
    feedBytes = disks.keptByMajority(ReplicaSummary::feedBytes);
    long crowded = disks.values.stream().filter(ReplicaSummary::feedCrowdsDisk).count();
    feedCrowdsDisks = crowded > 0 && disks.values.size() - crowded <= disks.voters / 2;
    if (census.isEmpty()) {
      retentionFigures = disks.map(ReplicaSummary::retentionSeconds);
    } else {
      Votes<FileSettings> files = Votes.decode(census.get(), FileSettings::decode);
      retentionFigures = files.map(FileSettings::retentionSeconds);
      feedBytes = Math.min(feedBytes, files.keptByMajority(FileSettings::feedBytes));
    }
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

  private void compareRetention() {
    long agreed = retentionFigures.ofMajority().orElse(retentionSeconds);
    if (agreed != retentionSeconds) {
      retentionSeconds = agreed;
      retentionChanged = true;
    }
  }

  private void compareDigests() {
    long round = ledger.digest().round();
    Votes<ReplicaSummary> atWork = Votes.decode(log.summariesAtWork(), ReplicaSummary::decode);
    List<Digest> digests =
        atWork.values.stream()
            .map(ReplicaSummary::digest)
            .filter(digest -> digest.round() == round && round > proposedRound)
            .toList();
    int judges = Math.max(atWork.voters, Math.min(FEWEST_JUDGES, log.members().size()));
    agreedDigest = new Votes<>(digests, judges).ofMajority().orElse(null);
    digestsDiffer = digests.stream().distinct().count() > 1;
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
