package dev.escrow.store.spool;

import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.state.Spools;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.file.Manifest;
import dev.escrow.store.file.Workspace;
import dev.escrow.store.spool.SpillingSpool.Snapshot;
import dev.escrow.store.spool.SpillingSpool.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Saves the spools for one checkpoint, by writing the records that they have only in memory.
 *
 * <p>A long tail gets a file that its spool then adopts, so that those records are never written
 * again. A file stays until its last span is trimmed, so only spools that are trimmed together
 * share one. The short tails go into one file that only the checkpoint keeps. See
 * journal/bytes-on-the-disk.md.
 */
public final class Tails {
  /** A tail is long from this share of its allowance. Shorter ones would make too many files. */
  private static final int LONG_TAILS_PER_ALLOWANCE = 4;

  private record Part(FrameFile file, List<SpillingSpool> spools, boolean isAdopted) {}

  private final Workspace workspace;
  private final Map<SpillingSpool, Snapshot> snapshots = new LinkedHashMap<>();
  private final Queue<Part> unwritten = new ArrayDeque<>();
  private final List<FrameFile> held = new ArrayList<>();

  /** Captures the spools as they are now. */
  public Tails(Workspace workspace, Collection<SpillingSpool> spools, int allowanceBytes) {
    this.workspace = workspace;
    Map<Integer, List<SpillingSpool>> families = new TreeMap<>();
    for (SpillingSpool spool : spools) {
      Snapshot snapshot = spool.snapshot();
      snapshots.put(spool, snapshot);
      snapshot.spans().forEach(span -> held.add(span.file()));
      if (!snapshot.tail().isEmpty()) {
        int family = Spools.firstTrimmedWith(snapshot.number());
        families.computeIfAbsent(family, _ -> new ArrayList<>()).add(spool);
      }
    }
    held.forEach(FrameFile::retain);
    List<SpillingSpool> withShortTails = new ArrayList<>();
    families.forEach(
        (first, family) -> {
          long bytes = family.stream().mapToLong(SpillingSpool::unwrittenBytes).sum();
          if (bytes >= allowanceBytes / LONG_TAILS_PER_ALLOWANCE) {
            unwritten.add(new Part(workspace.create("spool" + first), family, true));
          } else {
            withShortTails.addAll(family);
          }
        });
    unwritten.add(new Part(workspace.create("spool"), withShortTails, false));
    unwritten.forEach(part -> held.add(part.file));
  }

  /** Writes and syncs the files in the background, one after another. */
  public void write(Runnable done) {
    Part part = unwritten.poll();
    if (part == null) {
      done.run();
      return;
    }
    Queue<SpanWriter> writers = new ArrayDeque<>();
    for (SpillingSpool spool : part.spools) {
      Snapshot snapshot = snapshotOf(spool);
      long first = snapshot.end() - snapshot.tail().size();
      writers.add(new SpanWriter(snapshot.tail(), first, part.file));
    }
    step(part, writers, new ArrayList<>(), () -> write(done));
  }

  private void step(Part part, Queue<SpanWriter> writers, List<Span> spans, Runnable done) {
    workspace.compute(
        () -> {
          while (!writers.isEmpty() && !part.file.wantsFlush()) {
            Optional<Span> span = writers.element().addStep();
            if (span.isPresent()) {
              spans.add(span.get());
              writers.remove();
            }
          }
          return writers.isEmpty();
        },
        isComplete -> {
          if (isComplete) {
            part.file.finish(
                () -> {
                  noteWritten(part, spans);
                  done.run();
                });
          } else {
            part.file.flush(() -> step(part, writers, spans, done));
          }
        });
  }

  private void noteWritten(Part part, List<Span> spans) {
    part.file.close();
    for (int i = 0; i < spans.size(); i++) {
      SpillingSpool spool = part.spools.get(i);
      snapshots.put(spool, snapshotOf(spool).withTailIn(spans.get(i)));
      if (part.isAdopted) {
        spool.adopt(spans.get(i));
      }
    }
  }

  private Snapshot snapshotOf(SpillingSpool spool) {
    return requireNonNull(snapshots.get(spool));
  }

  /** Lists the spools, once they are written. This works off the loop. */
  public void save(Manifest.Writer manifest) {
    manifest.out().all(snapshots.values(), snapshot -> snapshot.save(manifest));
  }

  /** Lets go of the files, once the checkpoint has its own links to them. */
  public void release() {
    held.forEach(FrameFile::release);
  }
}
