package dev.escrow.log;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.log.Checkpoints.Checkpoint;
import dev.escrow.log.Message.Answer;
import dev.escrow.log.Message.Chunk;
import dev.escrow.log.Message.Complaint;
import dev.escrow.log.Message.Entries;
import dev.escrow.log.Message.Nothing;
import dev.escrow.log.Message.Offer;
import dev.escrow.log.Message.Request;
import dev.escrow.log.Message.WantChunk;
import dev.escrow.log.Message.WantEntries;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies what this node lacks from one peer, outside Raft: committed entries, preceded by a
 * checkpoint if the peer no longer has them all. Whatever is committed is the same everywhere, so
 * any peer will do. On any trouble it simply stops, and the leader names a source again.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final int REPEAT_EVERY_TICKS = 20;
  private static final int GIVE_UP_TICKS = 3 * REPEAT_EVERY_TICKS;

  /** Unsynced bulk writes would otherwise pile up in front of the log's own syncs. */
  private static final long SYNC_EVERY_BYTES = 16 << 20;

  interface Listener {
    /** Takes committed entries, or returns false if the node has no more use for them. */
    boolean copied(Stretch stretch);

    /** Has the node read its disk afresh, where there is a new checkpoint. */
    void reload(Runnable done);

    void caughtUp();
  }

  private final Host host;
  private final Peers peers;
  private final Replica replica;
  private final Syncer syncer;
  private final Checkpoints checkpoints;
  private final Listener listener;
  private int source = ReplicatedLog.NOBODY;
  private long ticket;
  private @Nullable Request unanswered;
  private long waitedTicks;
  private @Nullable Download download;

  CatchUp(
      Host host,
      Peers peers,
      Replica replica,
      Syncer syncer,
      Checkpoints checkpoints,
      Listener listener) {
    this.host = host;
    this.peers = peers;
    this.replica = replica;
    this.syncer = syncer;
    this.checkpoints = checkpoints;
    this.listener = listener;
    ticket = host.loop().random().nextLong();
  }

  boolean active() {
    return source != ReplicatedLog.NOBODY;
  }

  void startFrom(int peer) {
    if (!active()) {
      source = peer;
      askForEntries();
    }
  }

  void tick() {
    if (++waitedTicks % REPEAT_EVERY_TICKS != 0) {
      return;
    }
    if (unanswered != null && waitedTicks == GIVE_UP_TICKS) {
      stop();
    } else if (unanswered != null) {
      peers.send(source, unanswered);
    } else if (download != null) {
      download.keepLoan();
    }
  }

  void receive(int from, Answer answer) {
    if (unanswered == null || from != source || answer.ticket() != ticket) {
      return;
    }
    unanswered = null;
    switch (answer) {
      case Entries entries -> take(entries);
      case Offer offer -> consider(offer);
      case Chunk chunk -> requireNonNull(download).write(chunk.bytes());
      case Nothing nothing -> stop();
    }
  }

  private void take(Entries entries) {
    if (!listener.copied(entries.stretch())) {
      stop();
    } else if (!entries.more()) {
      stop();
      listener.caughtUp();
    } else if (syncer.congested()) {
      syncer.onceSynced(this::askForEntries);
    } else {
      askForEntries();
    }
  }

  private void consider(Offer offer) {
    Position position = offer.manifest().position();
    if (position.index() <= replica.committed().index() || replica.holds(position)) {
      take(new Entries(ticket, Stretch.emptyAfter(position), true));
    } else if (checkpoints.filling()) {
      stop();
    } else {
      LOG.info("{} is copying a checkpoint from node {}", host.self(), source);
      download = new Download(offer, checkpoints.beginFolder());
      download.proceed();
    }
  }

  private void askForEntries() {
    ask(new WantEntries(++ticket, replica.committed().index()));
  }

  private void ask(Request request) {
    if (syncer.shortOfDisk()) {
      stop();
      return;
    }
    unanswered = request;
    waitedTicks = 0;
    peers.send(source, request);
  }

  private void stop() {
    source = ReplicatedLog.NOBODY;
    unanswered = null;
    if (download != null) {
      download = null;
      checkpoints.endFolder();
    }
  }

  /** The copying of one checkpoint, a chunk at a time. */
  private final class Download {
    private final Offer offer;
    private final long number;
    private int part;
    private long offset;

    Download(Offer offer, long number) {
      this.offer = offer;
      this.number = number;
    }

    void proceed() {
      if (part < partCount()) {
        ask(new WantChunk(++ticket, offer.checkpoint(), part, offset));
      } else {
        checkpoints.verify(number, this::verified);
      }
    }

    /** Verifying can take minutes, and the source must keep its log. The answer is ignored. */
    void keepLoan() {
      peers.send(source, new WantChunk(ticket, offer.checkpoint(), partCount(), 0));
    }

    private int partCount() {
      return offer.manifest().parts().size();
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
      stop();
    }

    void write(byte[] bytes) {
      Manifest.Part target = offer.manifest().parts().get(part);
      Disk.File file;
      try {
        file = host.disk().open(Checkpoints.folder(number) + "/" + target.name());
      } catch (UncheckedIOException e) {
        fail(e);
        return;
      }
      long at = offset;
      Files.inBackground(
          host,
          () -> {
            file.write(at, ByteBuffer.wrap(bytes));
            return at + bytes.length;
          },
          end -> written(file, end, end >= target.bytes()),
          failure -> {
            file.close();
            fail(failure);
          });
    }

    private void written(Disk.File file, long end, boolean whole) {
      part += whole ? 1 : 0;
      offset = whole ? 0 : end;
      Runnable next =
          () -> {
            file.close();
            proceed();
          };
      if (offset % SYNC_EVERY_BYTES == 0) {
        file.sync(next);
      } else {
        next.run();
      }
    }

    private void fail(RuntimeException failure) {
      LOG.error("{} cannot copy a checkpoint: {}", host.self(), failure.getMessage());
      stop();
    }

    private void reloaded() {
      Checkpoint latest = checkpoints.latest();
      if (latest == null || latest.number() != number) {
        complain();
        return;
      }
      download = null;
      checkpoints.endFolder();
      askForEntries();
    }
  }
}
