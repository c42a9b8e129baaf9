package dev.escrow.raft.wal;

import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Frame;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.recovery.Recovery;
import java.util.Iterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log's files into the replica, a slice at a time so that the loop stays responsive.
 *
 * <p>It keeps every entry that follows on from what it has, and changes no file. What damage leaves
 * is thus an older log, which {@link Recovery} allows for after any restart.
 */
public final class Replay {
  private static final Logger LOG = LoggerFactory.getLogger(Replay.class);

  public interface Outcome {
    /** Says whether entries that were once synced are known to be missing. */
    void replayed(boolean damaged);
  }

  private final Host host;
  private final Replica replica;
  private final Segments segments;
  private final Iterator<String> paths;
  private final Outcome outcome;
  private boolean damaged;

  public Replay(Host host, Replica replica, Segments segments, boolean damaged, Outcome outcome) {
    this.host = host;
    this.replica = replica;
    this.segments = segments;
    this.damaged = damaged;
    this.outcome = outcome;
    paths = Files.listNumbered(host.disk(), Segment.FOLDER, "").iterator();
  }

  public void start() {
    segments.reset();
    nextFile();
  }

  private void nextFile() {
    if (!paths.hasNext()) {
      outcome.replayed(damaged);
      return;
    }
    Segment segment = segments.add(paths.next());
    Disk.File file = host.disk().open(segment.path);
    // A killed process leaves bytes that can be read but would not survive a loss of power.
    file.sync(
        () ->
            Files.inBackground(
                host,
                () -> {
                  try (file) {
                    return Files.read(file, 0, file.size());
                  }
                },
                bytes -> nextSlice(segment, bytes),
                failure -> {
                  reportDamage(segment, String.valueOf(failure.getMessage()));
                  nextFile();
                }));
  }

  private void nextSlice(Segment segment, byte[] bytes) {
    segment.fileBytes = bytes.length;
    for (int start = segment.endOffset; segment.endOffset - start < EntryBatch.SLICE_BYTES; ) {
      int offset = segment.endOffset;
      int length = Seal.intactLength(bytes, 0, offset, segment.salt);
      if (length == 0) {
        // A frame is written only after the one before is synced, so a torn one has no successor.
        if (Seal.anyIntactFrom(bytes, offset, segment.salt)) {
          reportDamage(segment, "a synced frame fails its checksum");
        }
        nextFile();
        return;
      }
      replay(Frame.read(Seal.open(bytes, 0, offset, segment.salt)), offset);
      segment.endOffset += length;
    }
    host.loop().execute(() -> nextSlice(segment, bytes));
  }

  private void replay(Frame frame, int offset) {
    if (frame.hardState().term() >= replica.term()) {
      replica.cast(frame.hardState());
    }
    replica.learn(frame.runs());
    EntryBatch news = frame.batch().after(replica.committed().index());
    if (!news.isEmpty()
        && news.previous().index() < replica.lastIndex()
        && replica.holds(news.previous())) {
      // Whatever was there had been dropped, even if it was of the same term.
      replica.truncateFrom(news.previous().index() + 1);
    }
    EntryBatch added = replica.merge(frame.batch());
    if (!added.isEmpty()) {
      segments.note(added.previous().index() + 1, added.last().index(), offset);
      damaged = false; // Either the checkpoint covers the damage, or this is its repair.
    } else if (frame.batch().previous().index() > replica.lastIndex()) {
      damaged = true;
    }
    replica.assumeWritten();
    if (replica.holds(frame.committed())) {
      replica.commitThrough(frame.committed().index());
    }
  }

  private void reportDamage(Segment segment, String problem) {
    damaged = true;
    LOG.warn(
        "{} found {} damaged at byte {}: {}",
        host.self(),
        segment.path,
        segment.endOffset,
        problem);
  }
}
