package dev.escrow.archive;

import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive of ten days that keeps the events of three. */
@Tag("long")
class PrunerTest {
  private static final long DAY = Catalogue.DAY_MILLIS;

  private final Path folder;
  private final Path copy;
  private final FakeFeed east = new FakeFeed("east");
  private Archive archive;
  private long nowMillis = 10 * DAY;
  private boolean isConnected = true;

  PrunerTest(@TempDir Path parent) throws IOException {
    folder = parent.resolve("archive");
    copy = parent.resolve("copy");
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east")));
    east.stamp = 1;
    east.add(10, PURCHASE, "acme", "lot", 1_000, Instant.ofEpochMilli(11 * DAY));
    east.add(11, PURCHASE, "acme", "lasting", 500);
    for (int day = 0; day < 10; day++) {
      east.add(day * DAY + 20, REDEMPTION, "acme", "job-" + day, 10);
    }
    east.throughMillis = 10 * DAY;
    east.copyTo(archive);
  }

  @AfterEach
  void close() throws IOException {
    archive.close();
  }

  /** Returns how many files of events are left, after a restart. */
  private long prune() throws IOException, InterruptedException {
    var clock = InstantSource.fixed(Instant.ofEpochMilli(nowMillis));
    var merger = new Merger(archive, Merger.Shape.USUAL);
    while (merger.step().isZero()) {}
    var _ = new LotSweeper(archive).step();
    while (new Pruner(archive, _ -> isConnected, clock, 3).step().isZero()) {}
    merger.step();
    merger.step();
    archive.commit();
    archive.close();
    archive = new Archive(folder);
    return new Folder(folder).paths().stream().filter(path -> path.startsWith("events")).count();
  }

  /** The site counts as just read, however long the test takes. */
  private JsonNode get(String page) throws IOException {
    archive.readings().note("east", System.nanoTime() + Duration.ofHours(1).toNanos());
    var routes =
        new ArchiveRoutes(
            archive, (_, _, _) -> null, new ArchiveMetrics(() -> true, Map.of(), false));
    return new ObjectMapper()
        .readTree(
            routes.answer("GET", "/v1/accounts/acme/" + page, null).content().toString(UTF_8));
  }

  private List<Object> figuresIn(Path place) {
    List<Object> figures = new ArrayList<>();
    Balances.export(place, figures::add);
    Usage.ofMonth(place, YearMonth.of(1970, 1), _ -> true, (_, usage) -> figures.add(usage));
    return figures;
  }

  @Test
  void onlyTheDetailOfOldDaysGoes() throws Exception {
    String usage = "usage?since=1970-01-01T00:00:00Z&until=1970-01-11T00:00:00Z";
    List<Object> before = List.of(figuresIn(folder), get(usage), get("summary"));
    Backup.make(folder, copy);

    assertThat(prune()).isEqualTo(3);

    assertThat(List.of(figuresIn(folder), get(usage), get("summary"))).isEqualTo(before);
    JsonNode statement = get("statement");
    assertThat(List.of(statement.path("opening").asInt(), statement.path("closing").asInt()))
        .containsExactly(1_430, 1_400);
    assertThat(statement.path("events")).hasSize(3);
    assertThat(statement.path("kept_since").asText()).startsWith("1970-01-08T00:00:00");
    assertThat(get("statement?since=1970-01-07T23:59:59Z").path("code").asText())
        .isEqualTo("expired");
    assertThat(get("statement?from=0_0_1_99_" + 10 * DAY + "_20_3").path("code").asText())
        .isEqualTo("expired");
    assertThatThrownBy(
            () -> archive.change(tables -> tables.historyOf("acme").forEachWhole(0, DAY, _ -> {})))
        .hasMessageContaining("--keep-events");
    Backup.make(folder, copy);
    assertThat(figuresIn(copy)).isEqualTo(before.getFirst());
    assertThat(new Folder(copy).paths()).isEqualTo(new Folder(folder).paths());
  }

  @Test
  void aLateEventIsTakenOffALotWhoseOlderDebitsAreDeleted() throws Exception {
    assertThat(prune()).isEqualTo(3);
    east.add(10 * DAY + 5, REDEMPTION, "acme", "job", 1);
    east.throughMillis += 100;
    east.copyTo(archive);
    var _ = new LotSweeper(archive).step();
    east.add(10 * DAY + 9, REDEMPTION, "acme", "late", 2);
    east.copyTo(archive);

    assertThat(get("summary").path("purchases").path(0).path("left").asInt()).isEqualTo(897);
  }

  /** The hold came before the lasting purchase, and so had only the expired units. */
  @Test
  void aCaptureOfAHoldFromADeletedDayLeavesTheLastingUnits() throws Exception {
    east.add(30, PURCHASE, "slow", "expired", 100, Instant.ofEpochMilli(DAY));
    east.add(3 * DAY, PURCHASE, "slow", "top-up", 50);
    east.throughMillis = 10 * DAY;
    east.copyTo(archive);
    assertThat(prune()).isEqualTo(3);
    east.addCapture(10 * DAY + 5, "slow", "held", 30, Instant.ofEpochMilli(2 * DAY));
    east.copyTo(archive);

    assertThat(
            archive.<List<Lot>>call(
                tables -> tables.lots().dueBy(List.of("slow"), DAY).get("slow")))
        .map(Lot::units)
        .containsExactly(70L);
  }

  @Test
  void nothingGoesInACutOrBeforeTheAdjustmentsOrByOneClockAlone() throws Exception {
    isConnected = false;
    assertThat(prune()).isEqualTo(10);

    isConnected = true;
    nowMillis = 3 * DAY;
    assertThat(prune()).isEqualTo(10);

    nowMillis = 1_000 * DAY;
    archive.change(tables -> tables.coverage().markUnreconciled("other", 1));
    assertThat(prune()).isEqualTo(10);

    archive.change(tables -> tables.coverage().markReconciled("other"));
    assertThat(prune()).isEqualTo(3);
  }
}
