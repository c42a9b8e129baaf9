package dev.escrow.raft.snapshot;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Host;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.Room;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.snapshot.Checkpoints.Checkpoint;
import dev.escrow.raft.wire.Message.Answer;
import dev.escrow.raft.wire.Message.Chunk;
import dev.escrow.raft.wire.Message.Complaint;
import dev.escrow.raft.wire.Message.Entries;
import dev.escrow.raft.wire.Message.Nothing;
import dev.escrow.raft.wire.Message.Offer;
import dev.escrow.raft.wire.Message.Request;
import dev.escrow.raft.wire.Message.WantChunk;
import dev.escrow.raft.wire.Message.WantEntries;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies what this node lacks from one peer, outside Raft: committed entries, preceded by a
 * checkpoint if the peer no longer has them all. Whatever is committed is the same everywhere, so
 * any peer will do. On any trouble it simply stops, and the leader names a source again.
 *
 * <p>Commits may wait for the source, so a checkpoint is fetched at a limited rate while the site
 * commits. Entries are not limited, since this node must gain on the log at any load.
 */
public final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final int REPEAT_EVERY_TICKS = 20;
  private static final int GIVE_UP_TICKS = 3 * REPEAT_EVERY_TICKS;

  /**
   * A node's own vault gathers each chunk from many nodes, and there may be no other source. To
   * give it up would lose the small files that have been fetched.
   */
  private static final int GIVE_UP_VAULT_TICKS = 20 * GIVE_UP_TICKS;

  /** An unfinished copy that nothing has resumed for ten minutes is deleted. */
  private static final int ABANDON_TICKS = 1200 * REPEAT_EVERY_TICKS;

  /** 50 MB a second, which is 15 times the log's growth at 107,000 IDs a second. */
  private static final long NANOS_PER_BYTE = 20;

  /** A site that has committed nothing for this long is idle, or is waiting for this node. */
  private static final long IDLE_NANOS = 100_000_000;

  /** Takes a request to a source. */
  public interface Asker {
    void send(int source, Request request);
  }

  public interface Listener {
    /** Takes committed entries, or returns false if the node has no more use for them. */
    boolean copied(EntryBatch batch);

    /** The index beyond which the next entries or checkpoint must lie to be of use. */
    long lacksAfter();

    /** Has the node read its disk afresh, whose checkpoint has been replaced or deleted. */
    void reload(Runnable done);

    void caughtUp();
  }

  private final Host host;
  private final StateMachine machine;
  private final Asker peers;
  private final Replica replica;
  private final Room room;
  private final Checkpoints checkpoints;
  private final Listener listener;
  private int source = ReplicatedLog.NOBODY;
  private Members silentSources = Members.NONE;
  private long ticket;
  private @Nullable Request unanswered;
  private long waitedTicks;
  private long askedNanos;
  private long siteCommitIndex;
  private long siteCommitNanos;
  private @Nullable Copy copy;

  /** The offer whose further files the unanswered request asks for. */
  private @Nullable Offer partOffer;

  private boolean asksTheLeader;

  public CatchUp(
      Host host,
      StateMachine machine,
      Asker peers,
      Replica replica,
      Room room,
      Checkpoints checkpoints,
      Listener listener) {
    this.host = host;
    this.machine = machine;
    this.peers = peers;
    this.replica = replica;
    this.room = room;
    this.checkpoints = checkpoints;
    this.listener = listener;
    ticket = host.loop().random().nextLong();
  }

  public boolean active() {
    return source != ReplicatedLog.NOBODY;
  }

  /** The leader cannot know that a peer is out of this node's reach, and has to stand in for it. */
  public void startFrom(int peer, int leader) {
    if (!active()) {
      source = silentSources.contains(peer) ? leader : peer;
      asksTheLeader = source == leader;
      if (silentSources.contains(source)) {
        silentSources = Members.NONE;
      }
      askForEntries();
    }
  }

  /** Ends the copy if all that it waits for is more entries. */
  public void wantNoMoreEntries() {
    if (unanswered instanceof WantEntries && partOffer == null && copy == null) {
      stop();
    }
  }

  /** Notes how far the leader says that the site has committed. */
  public void hearOfCommit(long index) {
    if (index > siteCommitIndex) {
      siteCommitIndex = index;
      siteCommitNanos = host.loop().nanos();
    }
  }

  public void tick() {
    if (++waitedTicks % REPEAT_EVERY_TICKS != 0) {
      return;
    }
    boolean isRebuilding = copy != null && source == host.self().number();
    if (unanswered != null && waitedTicks == (isRebuilding ? GIVE_UP_VAULT_TICKS : GIVE_UP_TICKS)) {
      silentSources = silentSources.with(source);
      stop();
    } else if (unanswered != null) {
      peers.send(source, unanswered);
    } else if (copy != null) {
      copy.keepLoan();
    } else if (!active() && (room.shortOfDisk() || waitedTicks == ABANDON_TICKS)) {
      Download.discardIncoming(host.disk());
    }
  }

  public void receive(int from, Answer answer) {
    if (unanswered == null || from != source || answer.ticket() != ticket) {
      return;
    }
    unanswered = null;
    Offer earlier = partOffer;
    partOffer = null;
    switch (answer) {
      case Entries entries -> take(entries);
      case Offer offer when earlier != null -> extend(earlier, offer);
      case Offer offer -> consider(offer);
      case Chunk chunk -> requireNonNull(copy).write(chunk.bytes());
      case Nothing nothing -> stop();
    }
  }

  /**
   * The next entries are requested first, so that the source reads them while this node applies
   * these. They are applied in a later task, since the request is sent by one.
   */
  private void take(Entries entries) {
    if (room.shortOfDisk()) {
      stop();
      return;
    }
    boolean asksAhead = entries.more() && !room.congested();
    if (asksAhead) {
      long lastIndex = Math.max(entries.batch().last().index(), replica.committed().index());
      ask(new WantEntries(++ticket, lastIndex, 0));
    }
    host.loop().execute(() -> apply(entries, asksAhead));
  }

  private void apply(Entries entries, boolean askedAhead) {
    if (!listener.copied(entries.batch())) {
      stop();
    } else if (!entries.more()) {
      stop();
      silentSources = Members.NONE;
      listener.caughtUp();
    } else if (!askedAhead) {
      askForEntriesOnceUncongested();
    }
  }

  private void askForEntriesOnceUncongested() {
    if (room.congested() && !room.shortOfDisk()) {
      host.loop().schedule(RaftLog.TICK_NANOS, this::askForEntriesOnceUncongested);
    } else {
      askForEntries();
    }
  }

  private void extend(Offer earlier, Offer next) {
    if (next.checkpoint() != earlier.checkpoint()) {
      askForEntries();
      return;
    }
    List<Manifest.Part> parts = new ArrayList<>(earlier.manifest().parts());
    parts.addAll(next.manifest().parts());
    Manifest longer = next.manifest().withParts(parts);
    consider(new Offer(ticket, next.checkpoint(), longer, next.runs(), next.more()));
  }

  private void consider(Offer offer) {
    replica.learn(offer.runs());
    Position position = offer.manifest().position();
    if (offer.manifest().lineage().forksFrom(replica.lineage())) {
      stop(); // This node's disk may be the last that holds the true history.
    } else if (position.index() <= replica.committed().index() || replica.holds(position)) {
      take(new Entries(ticket, EntryBatch.emptyAfter(position), true));
    } else if (checkpoints.filling()) {
      stop();
    } else if (offer.more()) {
      partOffer = offer;
      ask(new WantEntries(++ticket, listener.lacksAfter(), offer.manifest().parts().size()));
    } else {
      beginCopy(offer);
    }
  }

  private void beginCopy(Offer offer) {
    var download = new Download(host, machine, offer.manifest(), checkpoints.latest());
    long lackingBytes = download.missingBytes() + room.reserveBytes() - host.disk().freeBytes();
    if (lackingBytes > 0 && lackingBytes <= download.obsoleteBytes()) {
      makeRoom(download);
      return;
    }
    if (lackingBytes > 0 && !asksTheLeader) {
      // The leader's checkpoint may be smaller, and be the one for which this node has made room.
      silentSources = silentSources.with(source);
      stop();
      return;
    }
    if (room.shortOfDisk()) {
      stop();
      return;
    }
    LOG.info(
        "{} is copying a checkpoint from {}, and lacks {} of its {} bytes",
        host.self(),
        source == host.self().number() ? "the vault" : "node " + source,
        download.missingBytes(),
        offer.manifest().bytes());
    copy = new Copy(offer, download, checkpoints.beginFolder());
    copy.proceed();
  }

  /**
   * Deletes this node's state, after which it counts as an empty disk until it has caught up. That
   * endangers no entry: a majority without this node has committed a later one than any it holds.
   */
  private void makeRoom(Download download) {
    LOG.warn("{} deletes its outdated checkpoint, to have room for a current one", host.self());
    try {
      download.keepHeldFiles();
    } catch (UncheckedIOException diskFull) {
      LOG.warn("{} will have to fetch files that it had: {}", host.self(), diskFull.getMessage());
    }
    checkpoints.discardAll();
    listener.reload(this::stop);
  }

  private void askForEntries() {
    ask(new WantEntries(++ticket, listener.lacksAfter(), 0));
  }

  private void ask(Request request) {
    // A checkpoint's offer may show that the node can make room.
    if (room.cannotWrite() || (room.shortOfDisk() && !(request instanceof WantEntries))) {
      stop();
      return;
    }
    unanswered = request;
    waitedTicks = 0;
    askedNanos = host.loop().nanos();
    peers.send(source, request);
  }

  private void stop() {
    source = ReplicatedLog.NOBODY;
    unanswered = null;
    partOffer = null;
    if (copy != null) {
      copy.download.close();
      copy = null;
      checkpoints.endFolder();
    }
  }

  /** The copying of one checkpoint, a chunk at a time. */
  private final class Copy {
    private final Offer offer;
    private final Download download;
    private final long number;

    Copy(Offer offer, Download download, long number) {
      this.offer = offer;
      this.download = download;
      this.number = number;
    }

    void proceed() {
      if (!download.isComplete()) {
        ask(new WantChunk(++ticket, offer.checkpoint(), download.part(), download.offset()));
        return;
      }
      try {
        download.linkInto(CheckpointFiles.folder(number));
      } catch (UncheckedIOException e) {
        fail(e);
        return;
      }
      machine.verify(CheckpointFiles.folder(number), download::isFetched, this::verified);
    }

    /** Verifying can take minutes, and the source must keep its log. The answer is ignored. */
    void keepLoan() {
      int parts = offer.manifest().parts().size();
      peers.send(source, new WantChunk(ticket, offer.checkpoint(), parts, 0));
    }

    /** Chunks are checked only on the wire, and may have been damaged on the source's disk. */
    private void verified(boolean sound) {
      if (sound) {
        checkpoints.seal(
            number, offer.manifest(), () -> listener.reload(this::reloaded), CatchUp.this::stop);
      } else {
        complain();
      }
    }

    private void complain() {
      peers.send(source, new Complaint(offer.checkpoint()));
      Download.discardIncoming(host.disk());
      stop();
    }

    void write(byte[] bytes) {
      download.write(
          CheckpointFiles.folder(number), bytes, () -> proceedAfter(bytes.length), this::fail);
    }

    private void proceedAfter(int chunkBytes) {
      long now = host.loop().nanos();
      long waitNanos = askedNanos + chunkBytes * NANOS_PER_BYTE - now;
      if (waitNanos > 0 && now - siteCommitNanos < IDLE_NANOS) {
        host.loop().schedule(waitNanos, this::proceed);
      } else {
        proceed();
      }
    }

    private void fail(RuntimeException failure) {
      LOG.error("{} cannot copy a checkpoint: {}", host.self(), failure.getMessage());
      Download.discardIncoming(host.disk());
      stop();
    }

    private void reloaded() {
      Checkpoint latest = checkpoints.latest();
      if (latest == null || latest.number() != number) {
        complain();
        return;
      }
      copy = null;
      Download.discardIncoming(host.disk());
      checkpoints.endFolder();
      askForEntries();
    }
  }
}
