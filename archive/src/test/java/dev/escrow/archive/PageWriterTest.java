package dev.escrow.archive;

import static dev.escrow.api.Event.Type.ADJUSTMENT;
import static dev.escrow.api.Event.Type.PURCHASE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that are written ahead of their turn, and the order in which backlogs are read. */
class PageWriterTest {
  /** Each counts as 200 events, so they make a full group. */
  private static final int PAGES = 1_500;

  @AutoClose private final Archive archive;
  private final PageWriter writer;
  private final List<Long> stored = new ArrayList<>();
  private long seq;

  PageWriterTest(@TempDir Path folder) throws IOException {
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east")));
    writer = new PageWriter(archive);
  }

  private void addAGroup() throws InterruptedException {
    for (int i = 0; i < PAGES; i++) {
      long number = ++seq;
      var time = Instant.ofEpochMilli(number);
      var events = List.of(new Event("east", number, time, PURCHASE, "acme", "order", "", 1, 0));
      var content = new FeedReply.Events(events, number, true, time, List.of());
      writer.add(
          new PageWriter.Page("east", content, new Batch(events), false, () -> stored.add(number)));
    }
  }

  private List<Entry> storeAll() throws InterruptedException {
    while (stored.size() < seq) {
      Thread.sleep(writer.step());
    }
    assertThat(stored).isSorted();
    assertThat(archive.folder().drafts()).isEmptyDirectory();
    try (Tables tables = archive.snapshot()) {
      return tables.historyOf("acme").entries(History.Place.before(0), Long.MAX_VALUE, 9 * PAGES);
    }
  }

  @Test
  void anEventThatComesBetweenMovesTheDraftedOnesOn() throws InterruptedException {
    addAGroup();
    writer.step();
    addAGroup();
    writer.step();
    var time = Instant.ofEpochMilli(stored.size());
    archive.change(
        tables -> tables.append(List.of(new Event("", 0, time, ADJUSTMENT, "acme", "", "", 5, 0))));
    addAGroup();

    assertThat(storeAll())
        .map(Entry::position)
        .isEqualTo(LongStream.rangeClosed(1, 3 * PAGES + 1).boxed().toList());
  }

  @Test
  void theDraftsOfASiteThatIsFencedMeanwhileDoNotCount() throws InterruptedException {
    addAGroup();
    writer.step();
    int before = stored.size();
    archive.change(tables -> tables.coverage().noteFence("east", 1));

    assertThat(storeAll()).hasSize(before);
  }

  @Test
  void aFeedYieldsOnlyToABacklogThatIsBeingRead() {
    var backlogs = new Backlogs();
    backlogs.note("east", 1_000, true, 0);
    backlogs.note("west", 9_000, true, 0);
    assertThat(List.of(backlogs.isAhead("east", 1), backlogs.isAhead("west", 1)))
        .containsExactly(false, true);
    assertThat(backlogs.isAhead("west", 3_000_000_000L)).as("east is silent").isFalse();

    backlogs.note("west", 9_500, false, 0);
    assertThat(backlogs.isAhead("west", 1)).as("west has no backlog").isFalse();
  }
}
