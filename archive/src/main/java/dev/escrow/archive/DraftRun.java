package dev.escrow.archive;

import dev.escrow.archive.Catalogue.Slice;
import dev.escrow.archive.Catalogue.Span;
import java.util.ArrayList;
import java.util.List;

/** The files of a run that is not in the {@link Catalogue} yet. */
final class DraftRun {
  private final Folder folder;
  private final List<Slice> slices = new ArrayList<>();
  private final List<StoredFile> drafts = new ArrayList<>();
  private long rows;

  DraftRun(Folder folder) {
    this.folder = folder;
  }

  /** Writes the query's rows as the next file, which it reads back for its span. */
  Slice add(Duck duck, String query) {
    StoredFile draft = folder.draft(duck, query);
    drafts.add(draft);
    duck.forEach(
        "SELECT min(account), max(account), min(time_ms), max(time_ms), count(*) FROM "
            + Duck.rowsOf(List.of(folder.root().resolve(draft.path()))),
        row -> {
          rows += row.getLong(5);
          return new Slice(
              draft, new Span(row.getString(1), row.getString(2), row.getLong(3), row.getLong(4)));
        },
        slices::add);
    return slices.getLast();
  }

  /**
   * Moves the files to their places, and returns the number of the run.
   *
   * @param events how many they must have
   */
  long publish(long day, long events, long lastPosition, Catalogue catalogue) {
    if (rows != events) {
      throw new IllegalStateException("DuckDB has written %d of %d events".formatted(rows, events));
    }
    long run = catalogue.addRun(day, events, lastPosition);
    int number = 0;
    for (Slice draft : slices) {
      StoredFile file = folder.publish(draft.file(), Folder.EVENTS, day, run + "-" + number++);
      catalogue.addFile(run, file, draft.span());
    }
    folder.sync(Folder.dayFolder(Folder.EVENTS, day));
    return run;
  }

  void abandon() {
    drafts.forEach(draft -> folder.delete(draft.path()));
  }
}
