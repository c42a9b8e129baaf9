package dev.escrow.archive;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.escrow.api.Event;
import dev.escrow.api.MintedId;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells how much of a write-off the lost sites had spent. The survivors count only the spending
 * that they had heard of, but an archiver may have read more of it. See
 * journal/crediting-by-the-archive.md.
 */
public final class LostSpending implements AutoCloseable {
  private static final Duration FIRST_WINDOW = Duration.ofMinutes(10);

  /** The charges under one ID. */
  private static final class Job {
    long millis;
    long inTails;
    long largest;

    /** At all sites, less their duplicates. */
    long net;
  }

  /** One fenced site's last spending on an account. */
  private static final class Tail {
    final Map<String, Event> ownIds = new HashMap<>();
    final String site;
    final long sinceMillis;
    final long endMillis;
    long units;
    long ownUnits;

    Tail(String site, long sinceMillis, long endMillis) {
      this.site = site;
      this.sinceMillis = sinceMillis;
      this.endMillis = endMillis;
    }

    void add(Event event) {
      if (isCharge(event) && event.site().equals(site)) {
        units += event.units();
        if (MintedId.parse(event.id()) == null) {
          ownUnits += event.units();
          ownIds.put(event.ref(), event);
        }
      }
    }
  }

  private final Tables tables;
  private final long retentionMillis;
  private final Map<String, Coverage.Cursor> cursors;
  private final Set<String> fenced;

  /** A site that was fenced before a migration has left write-offs that no event shows. */
  private final boolean mayLackWriteOffs;

  /**
   * Opens the archive in that folder, whose archiver may be running.
   *
   * @param retention how long the cluster remembers an ID
   */
  public LostSpending(Path folder, Duration retention) {
    tables = Tables.forReading(folder);
    retentionMillis = retention.toMillis();
    cursors = tables.coverage().cursors();
    fenced =
        tables.coverage().fencedSites(0).stream()
            .filter(
                site ->
                    tables.coverage().feedsOf(site).stream().allMatch(tables.coverage()::isFenced))
            .collect(toSet());
    mayLackWriteOffs =
        tables.openings().areOfAMigration()
            && cursors.values().stream().anyMatch(site -> site.isFenced() && site.seq() == 0);
  }

  /** Whether this is the archive of that cluster, as far as it knows its own. */
  public boolean isOf(String cluster) {
    String known = tables.identity().cluster();
    return known.isEmpty() || known.equals(cluster);
  }

  /** Whether the archive has heard of those fences, and has adjusted those accounts since. */
  public boolean isCurrent(Collection<String> fences, Collection<String> accounts) {
    return fenced.containsAll(fences)
        && accounts.stream().allMatch(tables.coverage()::isReconciled);
  }

  /**
   * False if an archiver of an earlier release made the account's adjustments, or none did, or the
   * fence came before its {@linkplain Openings opening} was compared.
   */
  public boolean knows(String account) {
    return !mayLackWriteOffs && tables.writeOffs().hasCompared(account);
  }

  /** By fenced site, the time up to which its feed was read. Its later spending is unknown. */
  public Map<String, Instant> readUntil() {
    Map<String, Instant> times = new TreeMap<>();
    cursors.forEach(
        (site, cursor) -> {
          if (cursor.isFenced()) {
            times.merge(
                FeedName.parse(site).site(),
                Instant.ofEpochMilli(cursor.throughMillis()),
                BinaryOperator.minBy(Comparator.naturalOrder()));
          }
        });
    return times;
  }

  /**
   * By account, the part of its write-off that was spent on jobs for which it has not paid
   * elsewhere. An account that has none is left out.
   */
  public Map<String, Long> spentOf(Map<String, Long> writtenOff) {
    WriteOffs writeOffs = tables.writeOffs();
    Map<String, Long> least = new SiteSpending(tables).leastUnheardOf(writtenOff.keySet());
    Map<String, Long> byAccount = new TreeMap<>();
    writtenOff.forEach(
        (account, units) -> {
          long spent =
              Math.max(
                  least.getOrDefault(account, 0L),
                  writeOffs.unheardOf(account).spentOf(units, writeOffs.writtenOff(account)));
          long unpaid = spent <= 0 ? 0 : Math.clamp(unpaidOf(account, spent), 0, units);
          if (unpaid > 0) {
            byAccount.put(account, unpaid);
          }
        });
    return byAccount;
  }

  /**
   * Unheard spending is the last that a site did, under each kind of ID. Nothing tells which site's
   * it is, so each is searched for a retention period, and further only if that finds too little.
   * Where the events of an earlier fence are deleted, none of its jobs counts as charged again.
   */
  private long unpaidOf(String account, long spent) {
    History history = tables.historyOf(account);
    Map<String, Long> ends = new TreeMap<>();
    int part = tables.identity().partOf(account);
    for (String site : fenced) {
      ends.put(site, requireNonNull(cursors.get(new FeedName(site, part).text())).throughMillis());
    }
    long lastMillis = ends.values().stream().mapToLong(Long::longValue).max().orElse(0);
    long keptMillis = history.keptSinceMillis();
    boolean lacksSome =
        keptMillis > 0
            && ends.values()
                .removeIf(end -> end < lastMillis && end - 2 * retentionMillis < keptMillis);
    List<Tail> tails = tailsOf(history, ends, spent, _ -> true);
    if (!lacksSome && unitsOf(tails) < spent) {
      tails = tailsOf(history, ends, spent, tail -> tail.units >= spent);
    }
    return (lacksSome ? spent : Math.min(spent, unitsOf(tails))) - chargedAgain(history, tails);
  }

  private static long unitsOf(List<Tail> tails) {
    return tails.stream().mapToLong(tail -> tail.units).sum();
  }

  /** Each goes back until own IDs could explain it all, or it has a retention period and enough. */
  private List<Tail> tailsOf(
      History history, Map<String, Long> ends, long spent, Predicate<Tail> hasEnough) {
    List<Tail> tails = new ArrayList<>();
    for (var site : ends.entrySet()) {
      for (long window = FIRST_WINDOW.toMillis(); ; ) {
        var tail = new Tail(site.getKey(), Math.max(0, site.getValue() - window), site.getValue());
        history.forEachWhole(tail.sinceMillis, tail.endMillis + retentionMillis, tail::add);
        if (tail.sinceMillis == 0
            || tail.ownUnits >= spent
            || (window >= retentionMillis && hasEnough.test(tail))) {
          tails.add(tail);
          break;
        }
        window = window < retentionMillis ? Math.min(4 * window, retentionMillis) : 4 * window;
      }
    }
    tails.sort(Comparator.comparingLong(tail -> tail.sinceMillis));
    return tails;
  }

  /** A job costs its largest charge. Beyond the retention period, the same ID is another job. */
  private long chargedAgain(History history, List<Tail> tails) {
    Map<String, Job> jobs = new HashMap<>();
    for (Tail tail : tails) {
      for (Event charge : tail.ownIds.values()) {
        Job job = jobs.computeIfAbsent(charge.ref(), _ -> new Job());
        job.millis = charge.time().toEpochMilli();
        job.inTails += charge.units();
      }
    }
    long readMillis = 0;
    for (Tail tail : tails) {
      long untilMillis = tail.endMillis + retentionMillis;
      if (!tail.ownIds.isEmpty() && untilMillis > readMillis) {
        history.forEachWhole(
            Math.max(readMillis, tail.sinceMillis - retentionMillis),
            untilMillis,
            event -> count(event, jobs.get(event.ref())));
        readMillis = untilMillis;
      }
    }
    return jobs.values().stream()
        .mapToLong(job -> Math.clamp(job.net - job.largest, 0, job.inTails))
        .sum();
  }

  private void count(Event event, @Nullable Job job) {
    if (job == null || Math.abs(event.time().toEpochMilli() - job.millis) > retentionMillis) {
      return;
    }
    if (isCharge(event)) {
      job.net += event.units();
      job.largest = Math.max(job.largest, event.units());
    } else if (event.type() == Event.Type.DUPLICATE) {
      job.net -= event.units();
    }
  }

  private static boolean isCharge(Event event) {
    return event.type() == Event.Type.REDEMPTION || event.type() == Event.Type.WITHDRAWAL;
  }

  @Override
  public void close() {
    tables.close();
  }
}
