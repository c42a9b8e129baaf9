package dev.escrow.archive;

import static dev.escrow.api.Event.Type.PURCHASE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Event;
import dev.escrow.archive.Catalogue.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries of all accounts, by ranges. testing/tools/archive-memory runs them at full size. */
class AccountRangesTest {
  private final Path folder;
  @AutoClose private final Archive archive;

  AccountRangesTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    archive = new Archive(folder);
  }

  private static String nameOf(int number) {
    return "account-" + (1_000_000 + number);
  }

  private void sellToEach(int accounts) {
    List<Event> events =
        IntStream.range(0, accounts)
            .mapToObj(i -> new Event("east", i, Instant.EPOCH, PURCHASE, nameOf(i), "", "", 1, 0))
            .toList();
    archive.change(tables -> tables.append(events));
    archive.commit();
  }

  @Test
  void rangesAreBoundedAndHaveEachRowOnce() {
    List.of(70_000, 40_000, 5).forEach(this::sellToEach);

    List<Long> rows = new ArrayList<>();
    try (Tables tables = archive.snapshot()) {
      for (Scan range : tables.events().in(Span.ALL).ranges(20_000)) {
        rows.addAll(range.list("SELECT count(*)", "", row -> row.getLong(1)));
      }
    }

    assertThat(rows).hasSizeGreaterThan(2).allMatch(count -> count <= 20_000 + 2 * 16_384);
    assertThat(rows.stream().mapToLong(Long::longValue).sum()).isEqualTo(110_005);
  }

  @Test
  void aPageIsBoundedThoughNoCheckpointHasItsAccounts() {
    sellToEach(5_000);

    List<String> listed = new ArrayList<>();
    for (String after = ""; !after.equals(Catalogue.LAST_ACCOUNT); ) {
      try (Tables tables = archive.snapshot()) {
        Totals.Page page = tables.totals().pageAfter(after, 1_000);
        assertThat(page.sums()).hasSizeLessThanOrEqualTo(1_000);
        listed.addAll(page.sums().keySet());
        after = page.lastAccount();
      }
    }
    assertThat(listed).isEqualTo(IntStream.range(0, 5_000).mapToObj(i -> nameOf(i)).toList());
  }

  @Test
  @Tag("long")
  void everyAccountIsInvoicedAndExportedOnceAcrossRanges() {
    sellToEach(300_000);
    archive.change(tables -> tables.totals().checkpoint());
    IntStream.range(0, 4).forEach(_ -> sellToEach(300_000));

    var invoiced = new LongSummaryStatistics();
    Usage.ofMonth(
        folder, YearMonth.of(1970, 1), _ -> true, (_, usage) -> invoiced.accept(usage.purchased()));
    var exported = new LongSummaryStatistics();
    var _ = Balances.export(folder, line -> exported.accept(line.units()));

    for (LongSummaryStatistics units : List.of(invoiced, exported)) {
      assertThat(List.of(units.getCount(), units.getMin(), units.getMax()))
          .containsExactly(300_000L, 5L, 5L);
    }
  }
}
