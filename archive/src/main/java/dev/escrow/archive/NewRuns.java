package dev.escrow.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;

/** The durable drafts of some batches, with a run for each day. Making them needs no turn. */
final class NewRuns {
  private static final int BUFFER_BYTES = 64 << 10;

  /** A batch, and what only the writer can tell of its rows. */
  record Placed(Batch batch, long firstPosition, BitSet undoingWithdrawals) {
    long lastPosition() {
      return firstPosition + batch.size() - 1;
    }

    private long dayOf(int index) {
      return Catalogue.dayOf(batch.columns().millisOf(index));
    }
  }

  private record Run(
      long day,
      DraftRun draft,
      LongSummaryStatistics positions,
      Map<String, LongSummaryStatistics> seqsBySite) {}

  private final Folder folder;
  private final List<Placed> batches;
  private final List<Run> runs = new ArrayList<>();

  NewRuns(Folder folder, List<Placed> batches) {
    this.folder = folder;
    this.batches = List.copyOf(batches);
    try {
      days().forEach(this::draft);
    } catch (RuntimeException e) {
      abandon();
      throw e;
    }
  }

  List<Placed> batches() {
    return batches;
  }

  private SortedSet<Long> days() {
    SortedSet<Long> days = new TreeSet<>();
    for (Placed placed : batches) {
      EventColumns events = placed.batch.columns();
      boolean isOfOneDay =
          Catalogue.dayOf(events.firstMillis()) == Catalogue.dayOf(events.lastMillis());
      IntStream.range(0, isOfOneDay ? 1 : events.size())
          .forEach(index -> days.add(placed.dayOf(index)));
    }
    return days;
  }

  private void draft(long day) {
    var run = new Run(day, new DraftRun(folder), new LongSummaryStatistics(), new HashMap<>());
    runs.add(run);
    String scratch = Folder.DRAFTS + "/" + UUID.randomUUID() + ".tsv";
    Path lines = folder.root().resolve(scratch);
    try (var duck = Duck.forWriting()) {
      boolean hasEscapes = writeLines(run, lines);
      var _ = run.draft.add(duck, Lines.rowsOf(lines, hasEscapes));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + lines + ": " + e.getMessage(), e);
    } finally {
      if (Files.exists(lines)) {
        folder.delete(scratch);
      }
    }
  }

  /** Returns whether any has escapes. */
  private boolean writeLines(Run run, Path file) throws IOException {
    var buffer = new Lines(0);
    try (OutputStream out = Files.newOutputStream(file)) {
      for (Placed placed : batches) {
        long before = run.positions.getCount();
        for (int index = 0; index < placed.batch.size(); index++) {
          if (placed.dayOf(index) == run.day) {
            long position = placed.firstPosition + index;
            placed.batch.addLine(index, position, placed.undoingWithdrawals.get(index), buffer);
            run.positions.accept(position);
          }
          if (buffer.size() > BUFFER_BYTES) {
            empty(buffer, out);
          }
        }
        if (run.positions.getCount() > before) {
          placed.batch.seqsBySite().forEach((site, seqs) -> seqsOf(run, site).combine(seqs));
        }
      }
      empty(buffer, out);
    }
    return buffer.hasEscapes();
  }

  private static LongSummaryStatistics seqsOf(Run run, String site) {
    return run.seqsBySite.computeIfAbsent(site, _ -> new LongSummaryStatistics());
  }

  private static void empty(Lines buffer, OutputStream out) throws IOException {
    out.write(buffer.bytes(), 0, buffer.size());
    buffer.clear();
  }

  /** The catalogue's next commit makes the runs count. */
  void publish(Catalogue catalogue) {
    for (Run run : runs) {
      catalogue.addFeeds(
          run.draft.publish(run.day, run.positions.getCount(), run.positions.getMax(), catalogue),
          run.seqsBySite);
    }
  }

  void abandon() {
    runs.forEach(run -> run.draft.abandon());
  }
}
