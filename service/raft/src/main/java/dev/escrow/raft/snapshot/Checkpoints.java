package dev.escrow.raft.snapshot;

import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Entry;
import dev.escrow.raft.model.Lineage;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.wal.Files;
import dev.escrow.raft.wal.Seal;
import dev.escrow.raft.wal.Segment;
import dev.escrow.raft.wal.Segments;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine's checkpoints, which bound the log on disk. Each is a numbered folder, and
 * counts once the manifest beside it is durable.
 *
 * <p>We keep the latest, some log from before it (for peers that are a little behind), and whatever
 * a peer is still copying.
 */
public final class Checkpoints {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);
  private static final String FOLDER = "checkpoints/";
  public static final String MANIFEST = ".manifest";

  /** This file is there while the node has no checkpoint because it deleted its own. */
  private static final String DISCARDED = "checkpoints-discarded";

  private static final int LOAN_TICKS = 200;

  /** A loan keeps at most as much log as its checkpoint weighs, and this many intervals more. */
  private static final int LOAN_INTERVALS = 8;

  /**
   * A busy node with a large ledger would otherwise be saving all the time. It rests this many
   * times as long as it took, within a limit that keeps the log short enough to replay.
   */
  private static final int REST_PER_SAVING = 4;

  private static final int MAX_REST_TICKS = 1200;

  /** Each checkpoint also cuts a file of request IDs short, so they come no closer than this. */
  private static final long MIN_INTERVAL_BYTES = 8 << 20;

  /** A node that has just started replays this much log in about three seconds on two cores. */
  private static final long REPLAY_BYTES = 32 << 20;

  /**
   * The latest checkpoint keeps the files that the machine has since forgotten or merged. So a node
   * that is within a margin of being low on space takes a new one this often, however little it has
   * applied.
   */
  private static final int RECLAIM_EVERY_TICKS = 400;

  /** It does so at once if the machine's files have shrunk by this share of a margin. */
  private static final int MARGIN_PER_RECLAIM = 4;

  /**
   * Only a restart reads the latest image and the log after it. So even an idle node supersedes
   * them twice a day, before they can have rotted on many disks.
   */
  private static final int REFRESH_EVERY_TICKS = 12 * 3600 * 40;

  /** The log on disk grows to about this many intervals before a checkpoint trims it. */
  public static final int INTERVALS_PER_MARGIN = 3;

  /** A log that is kept short has intervals so many times smaller. */
  private static final int SHORTENING = 8;

  /** The archived log is at most these shares of the checkpoint, and of the surplus space. */
  private static final int CHECKPOINT_PER_ARCHIVE = 8;

  private static final int SURPLUS_PER_ARCHIVE = 4;

  record Checkpoint(long number, Manifest manifest) {
    long index() {
      return manifest.position().index();
    }
  }

  /** What is kept for a peer: a checkpoint, and the log after what it has copied so far. */
  private record Loan(Checkpoint checkpoint, long afterIndex, long untilTick) {}

  private final Host host;
  private final StateMachine machine;
  private final Replica replica;
  private final Segments segments;
  private final long maxIntervalBytes;
  private final long maxArchiveBytes;
  private final long reserveBytes;
  private final Runnable onDamagedState;
  private final Map<Integer, Loan> loansByPeer = new TreeMap<>();
  private @Nullable Checkpoint latest;
  private long keepLogAfterIndex;
  private long lastNumber;
  private long bytesUntilDue;
  private long ticks;
  private long restUntilTick;
  private long savedWorkingBytes;
  private long nextReclaimTick;
  private long nextRefreshTick = REFRESH_EVERY_TICKS;
  private long imageBytes;
  private boolean filling;
  private boolean inDoubt;
  private boolean keepsLogShort;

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
  }

  public static String folder(long number) {
    return Files.numbered(FOLDER, number);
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
    discardUnsealed();
    List<String> archive = host.disk().list(Segment.ARCHIVE);
    deleteInBackground(() -> archive);
    boolean damaged = restoreLatest(founders);
    loansByPeer.clear();
    inDoubt = false;
    postpone();
    return damaged;
  }

  /** What a crash left half made may be why there is no room to make it again. */
  private void discardUnsealed() {
    Set<String> paths = new LinkedHashSet<>(host.disk().list(FOLDER));
    paths.forEach(path -> lastNumber = Math.max(lastNumber, Files.numberOf(FOLDER, path)));
    paths.stream()
        .filter(path -> !paths.contains(folder(Files.numberOf(FOLDER, path)) + MANIFEST))
        .forEach(host.disk()::delete);
  }

  private boolean restoreLatest(Members founders) {
    boolean damaged = false;
    for (String path : host.disk().list(FOLDER).reversed()) {
      long number = Files.numberOf(FOLDER, path);
      if (path.equals(folder(number) + MANIFEST)) {
        try {
          restore(number);
          return damaged;
        } catch (MalformedException e) {
          LOG.warn("{} cannot use {}: {}", host.self(), folder(number), e.getMessage());
          damaged = true;
        }
      }
    }
    latest = null;
    machine.restore(null);
    replica.reset(Position.ORIGIN, Membership.foundedBy(founders), Lineage.NONE);
    return damaged;
  }

  private void restore(long number) {
    Manifest manifest;
    try (Disk.File file = host.disk().open(folder(number) + MANIFEST)) {
      manifest = Manifest.read(Seal.open(Files.read(file, 0, file.size()), 0, 0));
    } catch (UncheckedIOException unreadable) {
      throw new MalformedException(unreadable.toString());
    }
    if (!new HashSet<>(partsOf(host.disk(), number)).containsAll(manifest.parts())) {
      throw new MalformedException("a file is missing or has the wrong size");
    }
    machine.restore(folder(number));
    replica.reset(manifest.position(), manifest.membership(), manifest.lineage());
    latest = new Checkpoint(number, manifest);
    keepLogAfterIndex = latest.index();
  }

  public void applied(Entry entry) {
    bytesUntilDue -= entry.bytes();
  }

  /**
   * Something on this disk seems damaged, so a new checkpoint is taken to supersede it, and is
   * verified. If that fails, the damage is in files that the machine itself is using.
   */
  void doubt() {
    inDoubt = true;
    bytesUntilDue = 0; // One that is under way may be too early.
  }

  boolean inDoubt() {
    return inDoubt;
  }

  /** The distance between two levels of {@link DiskSpace}. */
  public long marginBytes() {
    return marginBytes(imageBytes, maxIntervalBytes);
  }

  public static long marginBytes(long imageBytes, long maxIntervalBytes) {
    return imageBytes + INTERVALS_PER_MARGIN * maxIntervalBytes;
  }

  /** The part of the log that the next checkpoints will trim, as far as a margin allows for it. */
  public long trimmableBytes() {
    return Math.clamp(
        segments.fileBytes() - maxIntervalBytes, 0, INTERVALS_PER_MARGIN * maxIntervalBytes);
  }

  /** Once begun, that lasts as long as the need, or the room that it makes would end it. */
  public void keepLogShort(boolean isNeeded, boolean isNearlyFull) {
    if (isNeeded && isNearlyFull && !keepsLogShort) {
      bytesUntilDue = 0;
    }
    keepsLogShort = isNeeded && (keepsLogShort || isNearlyFull);
  }

  public boolean isTrimmed() {
    return keepsLogShort && bytesUntilDue > 0 && !filling;
  }

  /** The most log between two checkpoints, but for chance, and the least that is kept. */
  private long intervalBytes() {
    return keepsLogShort ? maxIntervalBytes / SHORTENING : maxIntervalBytes;
  }

  public void tick(long freeMargins, boolean roomToSave) {
    long now = ++ticks;
    boolean loanEnded =
        loansByPeer.values().removeIf(loan -> loan.untilTick() < now || isOutgrown(loan));
    // A node without room keeps no log for its peers, since it may save no checkpoint to trim that.
    boolean keepsOlderLog = latest != null && keepLogAfterIndex < latest.index();
    if (!roomToSave && latest != null) {
      keepLogAfterIndex = latest.index();
    }
    if (loanEnded || (!roomToSave && (keepsOlderLog || segments.archivedBytes() > 0))) {
      discardUnused();
    }
    boolean outdated =
        replica.committed().index() > (latest == null ? Position.ORIGIN.index() : latest.index());
    boolean reclaims =
        DiskSpace.of(freeMargins - 1) != DiskSpace.AMPLE
            && (now >= nextReclaimTick || machineHasShrunk());
    boolean wanted = bytesUntilDue <= 0 || (outdated && (reclaims || now >= nextRefreshTick));
    boolean due = inDoubt || (wanted && now >= restUntilTick);
    if (due && !filling && (roomToSave || (outdated && mayUseTheReserve()))) {
      save();
    }
  }

  /**
   * A node's own log may be what has taken it below its reserve. It then takes no entries, so if it
   * saved no checkpoint either, it would stay there.
   */
  private boolean mayUseTheReserve() {
    return segments.fileBytes() > intervalBytes()
        && host.disk().freeBytes() - imageBytes >= reserveBytes / 2;
  }

  private boolean machineHasShrunk() {
    return savedWorkingBytes - machine.workingBytesExcept(Set.of())
        > marginBytes() / MARGIN_PER_RECLAIM;
  }

  /** A peer that copies slower than the log grows would otherwise fill this node's disk. */
  private boolean isOutgrown(Loan loan) {
    long allowedBytes = loan.checkpoint().manifest().bytes() + LOAN_INTERVALS * maxIntervalBytes;
    return segments.bytesAfter(loan.afterIndex()) > allowedBytes;
  }

  private void save() {
    long number = beginFolder();
    Position position = replica.committed();
    Membership membership = replica.committedMembership();
    Lineage lineage = replica.lineage();
    long startTick = ticks;
    boolean verifies = inDoubt;
    savedWorkingBytes = machine.workingBytesExcept(Set.of());
    nextReclaimTick = ticks + RECLAIM_EVERY_TICKS;
    nextRefreshTick = ticks + REFRESH_EVERY_TICKS;
    postpone();
    machine.checkpoint(
        folder(number),
        () -> {
          restUntilTick = ticks + Math.min(MAX_REST_TICKS, REST_PER_SAVING * (ticks - startTick));
          Files.inBackground(
              host,
              () ->
                  new Checkpoint(
                      number,
                      new Manifest(position, membership, lineage, partsOf(host.disk(), number))),
              saved -> conclude(saved, verifies),
              failure -> {
                LOG.error("{} cannot save a checkpoint: {}", host.self(), failure.getMessage());
                endFolder();
              });
        });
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

  /**
   * The interval is half of the image's size, because a restart must replay it, and a byte of log
   * takes several times as long to load as a byte of image. It varies, so that a site's nodes do
   * not all save at once.
   */
  private void postpone() {
    imageBytes = machine.imageBytes();
    long bytes =
        Math.min(intervalBytes(), Math.clamp(imageBytes / 2, MIN_INTERVAL_BYTES, REPLAY_BYTES));
    bytesUntilDue = bytes + host.loop().random().nextLong(bytes / 2 + 1);
  }

  /** Whether a folder is being filled, by the machine or from a peer. Only one is at a time. */
  boolean filling() {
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
  void discardAll() {
    host.disk().list(FOLDER).forEach(host.disk()::delete);
    latest = null;
    loansByPeer.clear();
    var _ = hadRoomTo(() -> host.disk().open(DISCARDED).close());
  }

  /** Whether the log on this disk lacks its beginning on purpose, and not through damage. */
  public boolean wereDiscarded() {
    return !host.disk().list(DISCARDED).isEmpty();
  }

  /** Makes a folder whose files are durable into a checkpoint. */
  void seal(long number, Manifest manifest, Runnable done, Runnable diskFull) {
    Disk disk = host.disk();
    String draft = folder(number) + ".draft";
    Runnable write =
        () -> {
          try (Disk.File file = disk.open(draft)) {
            file.write(0, Seal.around(manifest::write, new Encoder(), 0));
          }
        };
    if (!hadRoomTo(write)) {
      diskFull.run();
      return;
    }
    Disk.File file = disk.open(draft);
    Runnable publish =
        () -> {
          file.close();
          if (hadRoomTo(() -> disk.rename(draft, folder(number) + MANIFEST))) {
            disk.list(DISCARDED).forEach(disk::delete);
            disk.syncNames(done);
          } else {
            diskFull.run();
          }
        };
    file.sync(() -> disk.syncNames(publish));
  }

  private boolean hadRoomTo(Runnable change) {
    try {
      change.run();
      return true;
    } catch (UncheckedIOException e) {
      LOG.error("{} cannot save a checkpoint: {}", host.self(), e.getMessage());
      return false;
    }
  }

  /** Keeps a checkpoint, and the log after it, for as long as the peer asks and keeps up. */
  void lend(int peer, Checkpoint checkpoint) {
    loansByPeer.put(peer, new Loan(checkpoint, checkpoint.index(), ticks + LOAN_TICKS));
  }

  /** Extends the peer's loan, if it has one. */
  @Nullable Checkpoint renew(int peer) {
    Loan loan =
        loansByPeer.computeIfPresent(
            peer, (same, old) -> new Loan(old.checkpoint(), old.afterIndex(), ticks + LOAN_TICKS));
    return loan == null ? null : loan.checkpoint();
  }

  /** Notes how far a peer has copied the log. Beyond the latest checkpoint it needs no loan. */
  void passed(int peer, long index) {
    loansByPeer.computeIfPresent(
        peer,
        (same, old) ->
            new Loan(old.checkpoint(), Math.max(old.afterIndex(), index), ticks + LOAN_TICKS));
    if (latest != null && index > latest.index() && loansByPeer.remove(peer) != null) {
      discardUnused();
    }
  }

  private void discardUnused() {
    List<Long> kept = new ArrayList<>();
    long trimIndex = 0;
    if (latest != null) {
      kept.add(latest.number());
      trimIndex = keepLogAfterIndex;
    }
    if (filling) {
      kept.add(lastNumber);
    }
    for (Loan loan : loansByPeer.values()) {
      kept.add(loan.checkpoint().number());
      trimIndex = Math.min(trimIndex, loan.afterIndex());
    }
    List<String> log = segments.releaseThrough(trimIndex, intervalBytes(), archiveBytes());
    long lastBegun = lastNumber;
    LongPredicate unused = number -> number <= lastBegun && !kept.contains(number);
    deleteInBackground(() -> Stream.concat(log.stream(), filesOf(unused)).toList());
  }

  /** A checkpoint has a file for every few megabytes of a cut's backlog, so this can be slow. */
  private Stream<String> filesOf(LongPredicate checkpoints) {
    return host.disk().list(FOLDER).stream()
        .filter(path -> checkpoints.test(Files.numberOf(FOLDER, path)));
  }

  private void deleteInBackground(Supplier<List<String>> paths) {
    host.loop().offload(() -> paths.get().forEach(host.disk()::delete), () -> {});
  }

  /**
   * How much older log is kept for peers that were away. Without it, a few minutes' absence could
   * cost a copy of the machine's largest file, which is about an eighth of its checkpoint.
   *
   * <p>It is gone a margin before the disk is low. Otherwise it would take room from request IDs,
   * and its changing size would make a full site take and refuse them by turns.
   */
  private long archiveBytes() {
    long neededBytes = reserveBytes + DiskSpace.MARGINS * marginBytes();
    long surplusBytes = segments.archivedBytes() + host.disk().freeBytes() - neededBytes;
    long wantedBytes = latest == null ? 0 : latest.manifest().bytes() / CHECKPOINT_PER_ARCHIVE;
    return Math.clamp(
        surplusBytes / SURPLUS_PER_ARCHIVE, 0, Math.min(wantedBytes, maxArchiveBytes));
  }

  public static List<Manifest.Part> partsOf(Disk disk, long number) {
    String prefix = folder(number) + "/";
    List<Manifest.Part> parts = new ArrayList<>();
    for (String path : disk.list(prefix)) {
      try (Disk.File file = disk.open(path)) {
        parts.add(new Manifest.Part(path.substring(prefix.length()), file.size()));
      }
    }
    return parts;
  }
}
