package dev.escrow.raft.snapshot;

import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.snapshot.Checkpoints.Checkpoint;
import dev.escrow.raft.wal.Files;
import dev.escrow.raft.wal.Segment;
import dev.escrow.raft.wal.Segments;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Message.Answer;
import dev.escrow.raft.wire.Message.Chunk;
import dev.escrow.raft.wire.Message.Complaint;
import dev.escrow.raft.wire.Message.Entries;
import dev.escrow.raft.wire.Message.Nothing;
import dev.escrow.raft.wire.Message.Offer;
import dev.escrow.raft.wire.Message.WantChunk;
import dev.escrow.raft.wire.Message.WantEntries;
import dev.escrow.raft.wire.Peers;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves committed entries and checkpoints, from disk and off the loop, to a {@link CatchUp}. */
public final class CatchUpSource {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpSource.class);
  private static final int CHUNK_BYTES = 1 << 20;

  private final Host host;
  private final Peers peers;
  private final Replica replica;
  private final Segments segments;
  private final Checkpoints checkpoints;

  /** This is added to the numbers of checkpoints, so that no copy mixes those of two machines. */
  private final LongSupplier run;

  /** The log up to here has proved unreadable, so only a checkpoint can stand for it. */
  private long unreadableIndex;

  public CatchUpSource(
      Host host,
      Peers peers,
      Replica replica,
      Segments segments,
      Checkpoints checkpoints,
      LongSupplier run) {
    this.host = host;
    this.peers = peers;
    this.replica = replica;
    this.segments = segments;
    this.checkpoints = checkpoints;
    this.run = run;
  }

  public void serve(int peer, Message.Request request) {
    switch (request) {
      case WantEntries want -> serveEntries(peer, want);
      case WantChunk want -> serveChunk(peer, want);
      case Complaint complaint -> {
        String folder = CheckpointFiles.folder(complaint.checkpoint() - run.getAsLong());
        LOG.warn("{} hears that node {}'s copy of {} is damaged", host.self(), peer, folder);
        checkpoints.doubt();
      }
    }
  }

  private void serveEntries(int peer, WantEntries want) {
    long ticket = want.ticket();
    long after = want.afterIndex();
    long through = Math.min(replica.committed().index(), replica.syncedIndex());
    checkpoints.passed(peer, after);
    Segment.Reading reading =
        after < through && after >= unreadableIndex ? segments.reading(after + 1, through) : null;
    if (reading != null) {
      read(
          peer,
          new Range(reading.path(), reading.startOffset(), reading.endOffset()),
          bytes -> {
            EntryBatch batch = reading.decode(bytes).firstSlice();
            return new Entries(ticket, batch, batch.last().index() < through);
          },
          failure -> {
            // The file may have been recycled while it was being read, which is no damage.
            if (segments.reading(after + 1, through) != null) {
              reportDamage(reading.path(), failure);
              unreadableIndex = through;
            }
            peers.send(peer, new Nothing(ticket));
          });
      return;
    }
    Checkpoint latest = checkpoints.latest();
    if (latest != null && latest.index() > after && !checkpoints.inDoubt()) {
      checkpoints.lend(peer, latest);
      peers.send(peer, offer(latest, want));
    } else {
      peers.send(peer, new Nothing(ticket));
    }
  }

  /** A long backlog has more files than one message can name. */
  private Offer offer(Checkpoint checkpoint, WantEntries want) {
    List<Manifest.Part> parts = checkpoint.manifest().parts();
    int first = Math.min(want.firstPart(), parts.size());
    int end = first;
    for (int nameBytes = 0; end < parts.size() && nameBytes < CHUNK_BYTES; end++) {
      nameBytes += parts.get(end).name().length();
    }
    return new Offer(
        want.ticket(),
        checkpoint.number() + run.getAsLong(),
        checkpoint.manifest().withParts(parts.subList(first, end)),
        replica.runs(),
        end < parts.size());
  }

  private void serveChunk(int peer, WantChunk want) {
    Checkpoint lent = checkpoints.renew(peer);
    Runnable refuse = () -> peers.send(peer, new Nothing(want.ticket()));
    if (lent == null
        || lent.number() + run.getAsLong() != want.checkpoint()
        || want.part() >= lent.manifest().parts().size()) {
      refuse.run();
      return;
    }
    Manifest.Part part = lent.manifest().parts().get(want.part());
    String path = CheckpointFiles.folder(lent.number()) + "/" + part.name();
    long start = Math.min(want.offset(), part.bytes());
    Range range = new Range(path, start, Math.min(start + CHUNK_BYTES, part.bytes()));
    read(
        peer,
        range,
        bytes -> new Chunk(want.ticket(), bytes),
        failure -> {
          reportDamage(path, failure);
          refuse.run();
        });
  }

  private record Range(String path, long start, long end) {}

  private void read(
      int peer,
      Range range,
      Function<byte[], Answer> answer,
      Consumer<RuntimeException> unreadable) {
    Disk.File file = host.disk().open(range.path()); // Here, before anything can delete it.
    Files.inBackground(
        host,
        () -> {
          try (file) {
            return answer.apply(Files.read(file, range.start(), range.end() - range.start()));
          }
        },
        made -> peers.send(peer, made),
        unreadable);
  }

  private void reportDamage(String path, RuntimeException failure) {
    LOG.warn("{} found {} damaged: {}", host.self(), path, failure.getMessage());
    checkpoints.doubt();
  }
}
