package dev.escrow.raft.shared;

import dev.escrow.host.Host;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.Room;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.shared.Note.Bulletin;
import dev.escrow.raft.snapshot.CatchUp;
import dev.escrow.raft.snapshot.CatchUpSource;
import dev.escrow.raft.snapshot.Checkpoints;
import dev.escrow.raft.vault.Lender;
import dev.escrow.raft.wal.Segments;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Peers;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves one part's checkpoints, and copies one from a teammate or the vault when the log no longer
 * reaches back to its own. These are Raft's classes over a log without entries: the replica only
 * says how far the machine has come, and the segments stay empty.
 */
final class PartCheckpoints {
  private static final Logger LOG = LoggerFactory.getLogger(PartCheckpoints.class);
  private static final long NOTHING = Long.MAX_VALUE;
  private static final int ASK_EVERY_TICKS = 2;
  private static final int SEEK_ROOM_TICKS = 1200;
  private static final long UNLED_MILLIS = 750;

  interface Listener {
    /** Calls {@link #restore}, since the checkpoint has been replaced or has proved damaged. */
    void reload(boolean isCopied);

    SiteView view();

    PartState applied();
  }

  private final Host host;
  private final int part;
  private final RaftLog.Settings settings;
  private final SiteLink site;
  private final Listener listener;
  private final Members alone;
  private final SavedPart machine;
  private final Peers peers;
  private final Replica place;
  private final Checkpoints checkpoints;
  private final CatchUp catchUp;
  private final CatchUpSource source;
  private final OwnLoan loan;
  private final int firstTurn;

  /** Whether the node's own log has shown that the machine's state is of its history. */
  private boolean isConfirmed;

  private boolean isForked;

  /** The part waits for a checkpoint beyond this index. */
  private long lacksAfter = NOTHING;

  /** The furthest checkpoint of which the sequencer may have heard from this process. */
  private long reportedIndex;

  /** The task that would make the checkpoint at that index count. */
  private @Nullable Runnable seal;

  private long savingIndex;
  private long sitesFloor;
  private boolean mustReachFloor;
  private boolean isLed;
  private boolean mustReload;
  private boolean isWhole;
  private long ticks;
  private long attempts;
  private boolean askedVault;

  PartCheckpoints(
      Host host,
      int part,
      StateMachine own,
      RaftLog.Settings settings,
      SiteLink site,
      Listener listener) {
    this.site = site;
    this.host = host;
    this.part = part;
    machine = new SavedPart(host, part, own, listener::applied, done -> seal = done);
    this.settings = settings;
    this.listener = listener;
    alone = Members.of(List.of(host.self().number()));
    peers = new Peers(host);
    place = new Replica(alone, _ -> {});
    var segments = new Segments(host.disk(), settings.segmentBytes());
    checkpoints =
        new Checkpoints(host, machine, place, segments, settings, () -> listener.reload(false));
    catchUp = new CatchUp(host, machine, this::ask, place, new Space(), checkpoints, new Copies());
    loan = new OwnLoan(host.disk(), machine, checkpoints);
    long process = host.loop().random().nextLong() >>> 2;
    source = new CatchUpSource(host, peers, place, segments, checkpoints, () -> process);
    firstTurn = host.loop().random().nextInt();
  }

  void listen() {
    peers.listen(this::receive);
  }

  Lender lender() {
    return loan;
  }

  /** As a source, this node itself stands for the vault. */
  private void ask(int node, Message.Request request) {
    if (node != peers.self()) {
      peers.send(node, request);
    } else {
      Consumer<Message.Answer> reply = it -> host.loop().execute(() -> catchUp.receive(node, it));
      site.post(to -> to.askVault(request, reply));
    }
  }

  private void receive(int from, Message message) {
    if (message instanceof Message.Answer answer) {
      catchUp.receive(from, answer);
    } else if (message instanceof Message.Request request && isConfirmed) {
      if (request instanceof Message.WantEntries want
          && want.afterIndex() >= checkpoints.latestIndex()
          && want.afterIndex() < place.committed().index()) {
        checkpoints.hasten();
      }
      source.serve(from, request);
    } else if (message instanceof Message.WantEntries want && isLacking()) {
      peers.send(from, new Message.Nothing(want.ticket()));
    }
  }

  /** Restores the machine from the latest sound checkpoint, and returns where that lies. */
  Manifest restore() {
    var _ = checkpoints.restore(alone);
    isConfirmed = false;
    isForked = false;
    mustReload = false;
    isWhole = false;
    lacksAfter = NOTHING;
    return place.committedPoint();
  }

  PartState restored() {
    return machine.restored();
  }

  /**
   * The site's log has gone back, so the machine must too, as soon as no folder is being filled.
   */
  void reloadSoon() {
    isConfirmed = false;
    mustReload = true;
  }

  void confirm() {
    isConfirmed = true;
  }

  void lack(long beyondIndex) {
    ticks = 0; // The first request waits for a view of the log that made this part lack.
    attempts = 0;
    lacksAfter = Math.max(beyondIndex, place.committed().index());
  }

  void forked() {
    LOG.error("{} has a checkpoint of part {} that its site's log lacks", host.self(), part);
    isForked = true;
  }

  boolean isForked() {
    return isForked;
  }

  /** Whether the node's log brings this run its records. */
  boolean isFed() {
    return isConfirmed && !isLacking();
  }

  private boolean isLacking() {
    return lacksAfter != NOTHING;
  }

  /** A forked checkpoint may be the last of the part, so it stays until there is another. */
  void discardIfReplaceable(boolean partHasPrimary) {
    boolean logIsWhole = listener.view().floor() <= Position.ORIGIN.index();
    if (isForked && !checkpoints.filling() && (partHasPrimary || logIsWhole)) {
      checkpoints.discardAll();
      listener.reload(false);
    }
  }

  void applied(long ownBytes) {
    checkpoints.applied(ownBytes);
  }

  void logGrew(long bytes) {
    checkpoints.sharedLogGrew(bytes);
  }

  void hear(Bulletin bulletin) {
    sitesFloor = bulletin.floor();
    mustReachFloor = bulletin.wantsCheckpoints();
    Note.Beat beat = bulletin.beats().get(part);
    isLed = beat.epoch() != 0 && beat.ageMillis() < UNLED_MILLIS;
  }

  /**
   * @param at how far the machine has come
   */
  void tick(Position at, DiskSpace majoritySpace) {
    SiteView view = listener.view();
    if (mustReload && !checkpoints.filling()) {
      listener.reload(false);
      return;
    }
    sealOnceLogged(view);
    // A notice can be of a term that this node's own log has yet to see.
    boolean maySave = isConfirmed && view.committed().term() >= at.term();
    if (maySave) {
      place.reset(at, place.membership(), view.lineage().at(at.index()));
    }
    long wantedIndex = Math.max(view.floor(), reportedIndex);
    boolean reaches = checkpoints.latestIndex() >= wantedIndex;
    isWhole |= view.ready() && isConfirmed && reaches;
    if (!reaches && (!isWhole || mustReachFloor) && at.index() >= wantedIndex) {
      checkpoints.hasten();
    }
    checkpoints.keepLogShort(
        view.space().keepsLogShort() || machine.cannotWaitForSpace(),
        view.space().keepsLogShort() || !majoritySpace.isBetterThan(DiskSpace.CRITICAL));
    savingIndex = checkpoints.filling() ? savingIndex : place.committed().index();
    loan.tick(isFed() && !view.space().shortOfDisk(), place.committed().index());
    checkpoints.tick(view.space().freeMargins(), maySave && !isLacking() && hasRoomToSave(view));
    catchUp.hearOfCommit(view.committed().index());
    catchUp.tick();
    if (++ticks % (isLacking() ? ASK_EVERY_TICKS : SEEK_ROOM_TICKS) == 0
        && (isLacking() || seeksRoom())) {
      askASource(view);
    }
  }

  /**
   * A node that takes no entries forgets no IDs, so a teammate's checkpoint may be small enough to
   * replace its own. Its own may be deleted for that once the floor rests on later ones.
   */
  private boolean seeksRoom() {
    return listener.view().space().shortOfDisk() && sitesFloor > checkpoints.latestIndex();
  }

  /**
   * If this disk were the last one left, a checkpoint beyond its log would be of no use. But a log
   * that is short of room may be waiting for that checkpoint.
   */
  private void sealOnceLogged(SiteView view) {
    Runnable due = seal;
    if (due != null
        && (view.syncedIndex() >= savingIndex || view.space().shortOfDisk() || mustReload)) {
      seal = null;
      due.run();
    }
  }

  /**
   * The shared log may be what has filled the disk, and only this checkpoint lets it be trimmed.
   */
  private boolean hasRoomToSave(SiteView view) {
    return !view.space().shortOfDisk()
        || (place.committed().index() > checkpoints.latestIndex()
            && host.disk().freeBytes() - machine.imageBytes() >= settings.reserveBytes() / 2);
  }

  /**
   * Callers wait for the sequencer and the primaries, so those are asked after the other teammates.
   * The vault's copy costs many nodes some work, so it comes last, unless the part has no primary.
   */
  private void askASource(SiteView view) {
    if (catchUp.active()) {
      return;
    }
    Members team = view.teams().among(view.membership().members(), part).without(peers.self());
    Members idle = team.where(node -> (view.leaders() >> node & 1) == 0);
    List<Integer> others = (attempts < idle.size() ? idle : team).nodes();
    boolean mayAskVault = isLacking() && (!isLed || attempts >= idle.size() + team.size());
    askedVault = mayAskVault && (!askedVault || others.isEmpty());
    if (askedVault) {
      catchUp.startFrom(peers.self(), peers.self());
    } else if (!others.isEmpty()) {
      int next = others.get(Math.floorMod(firstTurn + attempts++, others.size()));
      catchUp.startFrom(next, next);
    }
  }

  /** Rule 18: whether this run's checkpoint has reached the floor, since its node has rejoined. */
  boolean isWhole() {
    return isWhole;
  }

  long latestIndex() {
    return checkpoints.latestIndex();
  }

  /**
   * How far the sequencer may count on this node's checkpoint, once its own log has come so far.
   */
  long report(long readIndex) {
    long index = isConfirmed ? Math.min(checkpoints.latestIndex(), readIndex) : 0;
    reportedIndex = Math.max(reportedIndex, index);
    return index;
  }

  boolean isTrimmed() {
    return checkpoints.isTrimmed();
  }

  private final class Copies implements CatchUp.Listener {
    @Override
    public long lacksAfter() {
      return !isLacking() && seeksRoom() ? place.committed().index() : lacksAfter;
    }

    @Override
    public void reload(Runnable done) {
      listener.reload(true);
      done.run();
    }

    /** Entries come only from the node's own log. */
    @Override
    public boolean copied(EntryBatch batch) {
      return false;
    }

    @Override
    public void caughtUp() {}
  }

  private final class Space implements Room {
    @Override
    public boolean congested() {
      return shortOfDisk();
    }

    @Override
    public boolean shortOfDisk() {
      return listener.view().space().shortOfDisk();
    }

    @Override
    public boolean cannotWrite() {
      return false;
    }

    @Override
    public long reserveBytes() {
      return settings.reserveBytes();
    }
  }
}
