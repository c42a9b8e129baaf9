package dev.escrow.raft.snapshot;

import static dev.escrow.raft.snapshot.CheckpointFiles.folder;
import static dev.escrow.raft.snapshot.CheckpointFiles.partsOf;
import static java.util.Objects.requireNonNull;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Lineage;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.wal.Files;
import dev.escrow.raft.wal.Segment;
import dev.escrow.raft.wal.Segments;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves and restores the state machine's checkpoints, which bound the log on disk.
 *
 * <p>A node keeps the latest, some log from before it (for peers that are a little behind), and
 * whatever a peer is still copying.
 */
public final class Checkpoints {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

  /** The log on disk grows to about this many intervals before a checkpoint trims it. */
  public static final int INTERVALS_PER_MARGIN = 3;

  /** The archived log is at most these shares of the checkpoint, and of the surplus space. */
  private static final int CHECKPOINT_PER_ARCHIVE = 8;

  private static final int SURPLUS_PER_ARCHIVE = 4;

  record Checkpoint(long number, Manifest manifest) {
    long index() {
      return manifest.position().index();
    }
  }

  private final Host host;
  private final StateMachine machine;
  private final Replica replica;
  private final Segments segments;
  private final long maxIntervalBytes;
  private final long maxArchiveBytes;
  private final long reserveBytes;
  private final Runnable onDamagedState;
  private final CheckpointFiles files;
  private final CheckpointSchedule schedule;
  private final Loans loans;
  private @Nullable Checkpoint latest;
  private Manifest start;
  private long keepLogAfterIndex;
  private long lastNumber;
  private boolean filling;
  private boolean inDoubt;

  public Checkpoints(
      Host host,
      StateMachine machine,
      Replica replica,
      Segments segments,
      RaftLog.Settings settings,
      Runnable onDamagedState) {
    this.host = host;
    this.machine = machine;
    this.replica = replica;
    this.segments = segments;
    maxIntervalBytes = settings.checkpointBytes();
    maxArchiveBytes = settings.archiveBytes();
    reserveBytes = settings.reserveBytes();
    this.onDamagedState = onDamagedState;
    start = replica.committedPoint();
    files = new CheckpointFiles(host);
    schedule = new CheckpointSchedule(machine, host.loop().random(), maxIntervalBytes);
    loans = new Loans(segments, maxIntervalBytes);
  }

  @Nullable Checkpoint latest() {
    return latest;
  }

  /** Even one that is damaged or half made shows that entries were once committed. */
  public boolean anyWasBegun() {
    return lastNumber > 0;
  }

  /**
   * Resets the machine and the replica to the latest sound checkpoint, or else to nothing.
   *
   * @return whether a later one was damaged
   */
  public boolean restore(Members founders) {
    lastNumber = Math.max(lastNumber, files.deleteUnsealed());
    List<String> archive = Files.listNumbered(host.disk(), Segment.ARCHIVE, "");
    deleteInBackground(() -> archive);
    boolean damaged = restoreLatest(founders);
    loans.endAll();
    inDoubt = false;
    schedule.startInterval();
    return damaged;
  }

  private boolean restoreLatest(Members founders) {
    boolean damaged = false;
    for (long number : files.sealed()) {
      try {
        restore(number);
        return damaged;
      } catch (MalformedException e) {
        LOG.warn("{} cannot use {}: {}", host.self(), folder(number), e.getMessage());
        damaged = true;
      }
    }
    latest = null;
    machine.restore(null);
    replica.reset(Position.ORIGIN, Membership.foundedBy(founders), Lineage.NONE);
    start = replica.committedPoint();
    return damaged;
  }

  private void restore(long number) {
    Manifest manifest = files.readManifest(number);
    machine.restore(folder(number));
    replica.reset(manifest.position(), manifest.membership(), manifest.lineage());
    latest = new Checkpoint(number, manifest);
    keepLogAfterIndex = latest.index();
  }

  public void applied(long entryBytes) {
    schedule.applied(entryBytes);
  }

  /** See {@link CheckpointSchedule#sharedLogGrew}. */
  public void sharedLogGrew(long bytes) {
    schedule.sharedLogGrew(bytes);
  }

  /** Makes the next checkpoint due, unless one is under way. */
  public void hasten() {
    if (!filling) {
      schedule.hasten();
    }
  }

  /** Where the latest checkpoint lies, or the start of the log. */
  public long latestIndex() {
    return latest == null ? Position.ORIGIN.index() : latest.index();
  }

  public boolean keepsLogShort() {
    return schedule.intervalBytes() < maxIntervalBytes;
  }

  /**
   * Something on this disk seems damaged, so a new checkpoint is taken to supersede it, and is
   * verified. If that fails, the damage is in files that the machine itself is using.
   */
  void doubt() {
    inDoubt = true;
    schedule.hasten(); // One that is under way may be too early.
  }

  boolean inDoubt() {
    return inDoubt;
  }

  /** The distance between two levels of {@link DiskSpace}. */
  public long marginBytes() {
    return schedule.marginBytes();
  }

  public static long marginBytes(long imageBytes, long maxIntervalBytes) {
    return imageBytes + INTERVALS_PER_MARGIN * maxIntervalBytes;
  }

  /** The part of the log that the next checkpoints will trim, as far as a margin allows for it. */
  public long trimmableBytes() {
    return Math.clamp(
        segments.fileBytes() - maxIntervalBytes, 0, INTERVALS_PER_MARGIN * maxIntervalBytes);
  }

  /** See {@link CheckpointSchedule#keepLogShort}. */
  public void keepLogShort(boolean isNeeded, boolean isNearlyFull) {
    schedule.keepLogShort(isNeeded, isNearlyFull);
  }

  public boolean isTrimmed() {
    return schedule.isLogShort() && !filling;
  }

  public void tick(long freeMargins, boolean roomToSave) {
    schedule.tick(freeMargins);
    boolean loanEnded = loans.tick();
    // A node without room keeps no log for its peers, since it may save no checkpoint to trim that.
    boolean keepsOlderLog = latest != null && keepLogAfterIndex < latest.index();
    if (!roomToSave && latest != null) {
      keepLogAfterIndex = latest.index();
    }
    if (loanEnded || (!roomToSave && (keepsOlderLog || segments.archivedBytes() > 0))) {
      discardUnused();
    }
    Optional<Manifest> earlier =
        machine.earlierStateToSave(latest == null ? start : latest.manifest());
    earlier.ifPresent(_ -> schedule.measureImage());
    Manifest point = earlier.orElseGet(replica::committedPoint);
    boolean outdated = point.position().index() > latestIndex();
    boolean due = inDoubt || (earlier.isPresent() ? outdated : schedule.isDue(outdated));
    if (due && !filling && (roomToSave || (outdated && mayUseTheReserve()))) {
      save(point);
    }
  }

  /**
   * A node's own log may be what has taken it below its reserve. It then takes no entries, so if it
   * saved no checkpoint either, it would stay there.
   */
  private boolean mayUseTheReserve() {
    return segments.fileBytes() > schedule.intervalBytes()
        && host.disk().freeBytes() - schedule.imageBytes() >= reserveBytes / 2;
  }

  private void save(Manifest point) {
    long number = beginFolder();
    boolean verifies = inDoubt;
    boolean inFull = inDoubt || schedule.wantsFull();
    schedule.begun(inFull);
    machine.checkpoint(
        folder(number),
        inFull,
        () -> {
          schedule.written();
          Files.inBackground(
              host,
              () -> new Checkpoint(number, point.withParts(savedParts(number))),
              saved -> conclude(saved, verifies),
              failure -> {
                LOG.error("{} cannot save a checkpoint: {}", host.self(), failure.getMessage());
                endFolder();
              });
        });
  }

  private List<Manifest.Part> savedParts(long number) {
    return partsOf(host.disk(), number, machine.namesIn(folder(number))::contains);
  }

  private void conclude(Checkpoint saved, boolean verifies) {
    if (verifies) {
      machine.verify(folder(saved.number()), _ -> true, sound -> verified(saved, sound));
    } else {
      seal(saved.number(), saved.manifest(), () -> adopt(saved), this::endFolder);
    }
  }

  private void verified(Checkpoint saved, boolean sound) {
    if (sound) {
      Runnable done =
          () -> {
            inDoubt = false;
            adopt(saved);
          };
      seal(saved.number(), saved.manifest(), done, this::endFolder);
    } else {
      LOG.error("{} has damaged files, and will copy from a peer what it must", host.self());
      endFolder();
      onDamagedState.run();
    }
  }

  private void adopt(Checkpoint checkpoint) {
    keepLogAfterIndex = latest == null ? 0 : latest.index();
    latest = checkpoint;
    endFolder();
  }

  /** Whether a folder is being filled, by the machine or from a peer. Only one is at a time. */
  public boolean filling() {
    return filling;
  }

  long beginFolder() {
    discardUnused(); // Any that proved damaged.
    filling = true;
    return ++lastNumber;
  }

  /** Deletes the folder being filled, unless it has become the latest. */
  void endFolder() {
    filling = false;
    discardUnused();
  }

  /** Deletes every checkpoint. The caller must then {@link #restore}. */
  public void discardAll() {
    files.discardAll();
    latest = null;
    loans.endAll();
  }

  /** Whether the log on this disk lacks its beginning on purpose, and not through damage. */
  public boolean wereDiscarded() {
    return files.wereDiscarded();
  }

  /** Makes a folder whose files are durable into a checkpoint. */
  void seal(long number, Manifest manifest, Runnable done, Runnable diskFull) {
    files.seal(number, manifest, done, diskFull);
  }

  /** Keeps a checkpoint, and the log after it, for as long as the peer asks and keeps up. */
  void lend(int peer, Checkpoint checkpoint) {
    loans.lend(peer, checkpoint);
  }

  public boolean hasSoundOneFrom(long index) {
    return latest != null && latest.index() >= index && !inDoubt;
  }

  /**
   * Verifies the chosen files of the latest checkpoint, and keeps it for as long as the loan is
   * renewed. No folder may be being filled.
   *
   * @param lent is given its manifest and its folder
   */
  public void lendToSelf(
      Predicate<String> chosenNames, BiConsumer<Manifest, String> lent, Runnable damaged) {
    Checkpoint own = requireNonNull(latest);
    filling = true; // Nothing may be saved or restored meanwhile.
    machine.verify(
        folder(own.number()),
        chosenNames,
        sound -> {
          filling = false;
          if (sound) {
            lend(host.self().number(), own);
            lent.accept(own.manifest(), folder(own.number()));
          } else {
            doubt();
            damaged.run();
          }
        });
  }

  public void renewOwnLoan() {
    var _ = renew(host.self().number());
  }

  /** A restore ends the loan, and its files may then be gone without any damage. */
  public void endOwnLoan(boolean isDamaged) {
    if (loans.end(host.self().number())) {
      if (isDamaged) {
        doubt();
      }
      discardUnused();
    }
  }

  /** Extends the peer's loan, if it has one. */
  @Nullable Checkpoint renew(int peer) {
    return loans.renew(peer, 0);
  }

  /** Notes how far a peer has copied the log. Beyond the latest checkpoint it needs no loan. */
  void passed(int peer, long index) {
    var _ = loans.renew(peer, index);
    if (latest != null && index > latest.index() && loans.end(peer)) {
      discardUnused();
    }
  }

  private void discardUnused() {
    List<Long> kept = new ArrayList<>(loans.checkpointNumbers());
    long trimIndex = 0;
    if (latest != null) {
      kept.add(latest.number());
      trimIndex = Math.min(keepLogAfterIndex, loans.copiedIndex());
    }
    if (filling) {
      kept.add(lastNumber);
    }
    List<String> log = releaseLogThrough(trimIndex);
    long lastBegun = lastNumber;
    LongPredicate unused = number -> number <= lastBegun && !kept.contains(number);
    deleteInBackground(() -> Stream.concat(log.stream(), files.pathsOf(unused)).toList());
  }

  private void deleteInBackground(Supplier<List<String>> paths) {
    host.loop().offload(() -> paths.get().forEach(host.disk()::delete), () -> {});
  }

  /**
   * Keeps some older log for peers that were away. Without it, a few minutes' absence could cost a
   * copy of the machine's largest file, which is about an eighth of its checkpoint. Two intervals
   * more are kept for the log to recycle until the next checkpoint.
   *
   * <p>Both are gone a margin before the disk is low. Otherwise they would take room from request
   * IDs, and their changing size would make a full site take and refuse those by turns.
   */
  private List<String> releaseLogThrough(long index) {
    long neededBytes = reserveBytes + DiskSpace.MARGINS * marginBytes();
    long surplusBytes = segments.archivedBytes() + host.disk().freeBytes() - neededBytes;
    long roomBytes = Math.max(0, surplusBytes / SURPLUS_PER_ARCHIVE);
    long wantedBytes = latest == null ? 0 : latest.manifest().bytes() / CHECKPOINT_PER_ARCHIVE;
    long archiveBytes = Math.min(roomBytes, Math.min(wantedBytes, maxArchiveBytes));
    long recycledBytes = Math.min(roomBytes - archiveBytes, 2 * schedule.leastIntervalBytes());
    return segments.releaseThrough(index, schedule.intervalBytes(), archiveBytes, recycledBytes);
  }
}
