package dev.escrow.archive;

import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the events of old days, and keeps their totals. A replay starts at its account's oldest
 * lot, so the lots that are as old are first brought up to date, as an expiry does with them.
 */
final class Pruner implements Task {
  /** An old lot must be settled well before its day goes, since clocks and holds reach back. */
  static final int LEAST_DAYS = 3;

  private static final Logger LOG = LoggerFactory.getLogger(Pruner.class);
  private static final int MARGIN_DAYS = 2;
  private static final int ACCOUNTS_PER_STEP = 10_000;
  private static final Duration PAUSE = Duration.ofMinutes(1);

  /** Whether the archive now knows the order of every debit so far, by asking of that account. */
  interface Cluster {
    boolean isKnown(String account) throws InterruptedException;
  }

  private final Archive archive;
  private final Cluster cluster;
  private final InstantSource clock;
  private final int days;

  /**
   * @param days how many whole days it keeps before the current one
   */
  Pruner(Archive archive, Cluster cluster, InstantSource clock, int days) {
    this.archive = archive;
    this.cluster = cluster;
    this.clock = clock;
    this.days = days;
  }

  @Override
  public Duration step() throws InterruptedException {
    long firstDay;
    List<String> unsettled;
    try (Tables tables = archive.snapshot()) {
      // Neither the sites' clocks nor this one can make a day old by itself.
      firstDay =
          Catalogue.dayOf(Math.min(clock.millis(), tables.coverage().throughMillis())) - days;
      if (!tables.coverage().addsUp() || tables.events().catalogue().prunable(firstDay).isEmpty()) {
        return PAUSE;
      }
      unsettled = unsettled(tables, firstDay);
    }
    if (unsettled.isEmpty()) {
      archive.change(tables -> prune(tables, firstDay));
      archive.commit();
      return PAUSE;
    }
    if (!cluster.isKnown(unsettled.getFirst())) {
      return PAUSE;
    }
    boolean hasSettled = !Expirer.dueLots(archive, unsettled).isEmpty();
    archive.commit();
    return hasSettled ? Duration.ZERO : PAUSE;
  }

  private static List<String> unsettled(Tables tables, long firstDay) {
    return tables
        .lots()
        .accountsReplayedFromBefore(
            (firstDay + MARGIN_DAYS) * Catalogue.DAY_MILLIS, ACCOUNTS_PER_STEP);
  }

  private static void prune(Tables tables, long firstDay) {
    if (tables.coverage().addsUp() && unsettled(tables, firstDay).isEmpty()) {
      Catalogue catalogue = tables.events().catalogue();
      for (Catalogue.Run run : catalogue.prunable(firstDay)) {
        catalogue.prune(run);
        LOG.info("Deleting {} events of {}", run.events(), LocalDate.ofEpochDay(run.day()));
      }
    }
  }
}
