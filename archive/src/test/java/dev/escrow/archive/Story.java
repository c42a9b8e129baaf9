package dev.escrow.archive;

import static dev.escrow.api.Event.Type.CREDIT;
import static dev.escrow.api.Event.Type.DUPLICATE;
import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static dev.escrow.api.Event.Type.REFUND;
import static dev.escrow.api.Event.Type.WITHDRAWAL;
import static dev.escrow.api.Event.Type.WITNESSED;
import static dev.escrow.api.Event.Type.WRITE_OFF;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One account of a {@link StoryCluster}: its random customer, its true figures and its events. */
final class Story {
  private static final long FORGOTTEN_MILLIS = Duration.ofDays(31).toMillis();

  private record Job(String site, String id, long units, long millis) {}

  final String name;
  final ExpiryOracle oracle = new ExpiryOracle();

  /** They have no numbers yet. */
  final List<Event> events = new ArrayList<>();

  // As the surviving sites count them.
  long purchased;
  long remaining;
  long writtenOff;
  final Map<String, Long> spent = new HashMap<>();

  /** What lost sites have spent unheard, on jobs that no survivor has charged. */
  long unpaid;

  /** Unheard spending that the first archive has twice, from its write-off to its adjustment. */
  long countedTwice;

  /** How much of that was there as the account bought units. So much may outlast its expiry. */
  long inDoubt;

  boolean hadRetries;

  private final StoryCluster cluster;
  private final SplittableRandom random;
  private final boolean holds;
  private final boolean retries;

  /** How many halves of its losses the operator credits. */
  private final int creditedHalves;

  private final List<Job> openHolds = new ArrayList<>();
  private final List<Job> duplicates = new ArrayList<>();
  private final Map<String, Long> purchaseMillis = new HashMap<>();
  private final Map<String, Long> expirersHolds = new HashMap<>();
  private final Set<String> expirersIds = new HashSet<>();
  private final Map<String, Long> withdrawals = new HashMap<>();
  private long millis;
  private long credited;
  private int jobs;

  // The rights at a site that is cut off, and what it has spent of them.
  private long stranded;
  private long unheard;

  Story(String name, StoryCluster cluster, SplittableRandom random) {
    this.name = name;
    this.cluster = cluster;
    this.random = random;
    holds = random.nextBoolean();
    retries = random.nextInt(4) == 0;
    creditedHalves = Math.min(2, random.nextInt(5));
  }

  private long tick() {
    millis = Math.max(millis, cluster.nowMillis) + random.nextInt(1, 20);
    return millis;
  }

  private long reserved() {
    return openHolds.stream().mapToLong(Job::units).sum()
        + expirersHolds.values().stream().mapToLong(Long::longValue).sum();
  }

  private long available() {
    return remaining - stranded - reserved();
  }

  /** As an earlier release's migration did, it lists what remains and not what was spent. */
  void migrate() {
    long left = random.nextInt(1, 300);
    long before = random.nextInt(300);
    oracle.gain(tick(), left, ExpiryOracle.NEVER);
    count(list(StoryCluster.STEWARD, CREDIT, "opening-balance", left));
    purchased += before;
    spent.put(StoryCluster.STEWARD, before);
  }

  /** The customer makes one call, or none. */
  void act() {
    String site = cluster.anySite(random);
    long units = Math.min(available(), random.nextInt(1, 150));
    int kind = random.nextInt(cluster.isQuiet ? 1 : 14);
    tick();
    switch (kind) {
      case 1 -> buy(site, ExpiryOracle.NEVER);
      case 2, 3 -> buy(site, millis + cluster.anyLifeMillis(random));
      case 4, 5 -> redeem(site, units);
      case 6, 7 -> {
        if (holds && units > 0) {
          openHolds.add(new Job(StoryCluster.STEWARD, "job-" + ++jobs, units, millis));
        }
      }
      case 8, 9 -> {
        if (!openHolds.isEmpty()) {
          close(openHolds.remove(random.nextInt(openHolds.size())));
        }
      }
      case 10 -> spendUnheard(site);
      case 11 -> returnDuplicates();
      default -> {}
    }
  }

  private void buy(String site, long expiresMillis) {
    String id = "order-0";
    for (int i = 1; millis - purchaseMillis.getOrDefault(id, 0L) < FORGOTTEN_MILLIS; i++) {
      id = "order-" + i;
    }
    purchaseMillis.put(id, millis);
    long units = random.nextInt(1, 200);
    Instant expiry =
        expiresMillis == ExpiryOracle.NEVER ? null : Instant.ofEpochMilli(expiresMillis);
    oracle.gain(millis, units, expiresMillis);
    count(list(site, PURCHASE, id, units, expiry, null, null));
    for (String witness : cluster.members) {
      if (expiry != null && !witness.equals(site) && random.nextBoolean()) {
        tick();
        list(witness, WITNESSED, id, units, expiry, null, null);
      }
    }
  }

  /** It may be refunded, or retried at another site with other units. */
  private void redeem(String site, long units) {
    if (units <= 0) {
      return;
    }
    String id = "job-" + ++jobs;
    oracle.debit(millis, units);
    count(list(site, REDEMPTION, id, units));
    String other = cluster.anySite(random);
    long again = Math.min(available(), random.nextInt(1, 150));
    tick();
    if (retries && again > 0 && !other.equals(site)) {
      hadRetries = true;
      oracle.debit(millis, Math.max(0, again - units));
      count(list(other, REDEMPTION, id, again));
      duplicates.add(new Job(random.nextBoolean() ? site : other, id, Math.min(units, again), 0));
    } else if (random.nextInt(8) == 0) {
      oracle.gain(millis, units, ExpiryOracle.NEVER);
      count(list(site, REFUND, id, units));
    }
  }

  void returnDuplicates() {
    tick();
    duplicates.forEach(job -> count(list(job.site, DUPLICATE, job.id, job.units)));
    duplicates.clear();
  }

  private void close(Job hold) {
    long units = random.nextBoolean() ? hold.units : random.nextLong(hold.units);
    if (units > 0) {
      oracle.capture(hold.millis, millis, units);
      Instant heldAt = cluster.clockOf(hold.site, hold.millis);
      count(list(hold.site, REDEMPTION, hold.id, units, null, heldAt, null));
    }
  }

  /** Nothing is left open. */
  void settle() {
    tick();
    openHolds.forEach(this::close);
    openHolds.clear();
    returnDuplicates();
  }

  void beforeASiteGoes(boolean isLost) {
    returnDuplicates();
    stranded = isLost ? random.nextLong(available() + 1) : 0;
  }

  /** The caller may retry at a survivor, which charges the job again. */
  private void spendUnheard(String survivor) {
    if (stranded == unheard) {
      return;
    }
    String id = "job-" + ++jobs;
    long units = random.nextLong(stranded - unheard) + 1;
    unheard += units;
    unpaid += units;
    oracle.debit(millis, units);
    list(requireNonNull(cluster.cutOff), REDEMPTION, id, units);
    long again = Math.min(available(), random.nextInt(1, 150));
    if (retries && again > 0) {
      hadRetries = true;
      unpaid -= Math.min(units, again);
      oracle.debit(tick(), again);
      count(list(survivor, REDEMPTION, id, again));
    }
  }

  /** A fence or a retirement makes the steward state its totals. */
  void writeOff(int fencedSites) {
    oracle.writeOff(tick(), stranded - unheard);
    writtenOff += stranded;
    if (writtenOff > 0) {
      long refunded =
          events.stream()
              .filter(event -> event.type() == REFUND && !cluster.members.contains(event.site()))
              .mapToLong(Event::units)
              .sum();
      var totals = new Event.Totals(writtenOff, refunded, fencedSites);
      count(list(StoryCluster.STEWARD, WRITE_OFF, "", stranded, null, null, totals));
    }
    countedTwice = unheard;
    stranded = 0;
    unheard = 0;
  }

  void credit() {
    long units = (writtenOff - unpaid) * creditedHalves / 2 - credited;
    if (units > 0) {
      credited += units;
      oracle.credit(tick(), units);
      count(list(StoryCluster.STEWARD, CREDIT, "", units));
    }
  }

  /** The customer may get in before any of the expirer's calls. */
  Reply answer(String site, Call call) {
    if (random.nextInt(3) == 0) {
      act();
    }
    tick();
    String key = site + " " + call.id();
    return switch (call.kind()) {
      case BALANCE ->
          cluster.cutOff != null
              ? new Reply.Problem(Code.UNAVAILABLE, "")
              : new Reply.Balance(purchased, purchased - remaining, Map.of(), reserved(), 0, 0);
      case HOLD_FOR_WITHDRAWAL -> {
        if (call.units() > available()) {
          yield new Reply.Problem(Code.INSUFFICIENT, "");
        }
        if (!expirersIds.add(key)) {
          yield new Reply.Problem(Code.ID_REUSED, "");
        }
        expirersHolds.put(key, call.units());
        yield new Reply.Hold(site, call.units(), HoldState.OPEN, 0, false);
      }
      case WITHDRAW_HELD -> {
        long held = requireNonNull(expirersHolds.remove(key));
        assertThat(call.units()).isBetween(0L, held);
        withdraw(site, call);
        yield new Reply.Hold(site, held, HoldState.CAPTURED, call.units(), false);
      }
      default -> throw new AssertionError(call);
    };
  }

  /** An ID that two sites accept counts once, whoever uses it. */
  private void withdraw(String site, Call call) {
    if (call.units() > 0) {
      count(list(site, WITHDRAWAL, call.id(), call.units()));
      Long earlier = withdrawals.put(call.id(), call.units());
      if (earlier != null) {
        count(list(site, DUPLICATE, call.id(), Math.min(earlier, call.units())));
      }
    }
  }

  private void count(Event event) {
    if (event.type() == PURCHASE) {
      inDoubt += countedTwice;
      countedTwice = 0;
    }
    remaining += event.change();
    if (Set.of(REDEMPTION, WITHDRAWAL, DUPLICATE).contains(event.type())) {
      spent.merge(event.site(), -event.change(), Long::sum);
    }
    purchased += Set.of(PURCHASE, REFUND, CREDIT).contains(event.type()) ? event.units() : 0;
  }

  private Event list(String site, Event.Type type, String id, long units) {
    return list(site, type, id, units, null, null, null);
  }

  private Event list(
      String site,
      Event.Type type,
      String id,
      long units,
      @Nullable Instant expiry,
      @Nullable Instant heldAt,
      Event.@Nullable Totals totals) {
    Instant time = cluster.clockOf(site, millis);
    String ref = id.isEmpty() ? "" : FakeFeed.refOf(id);
    events.add(
        new Event(
            site, 0, time, type, name, id, ref, units, 0, expiry, heldAt != null, heldAt, totals));
    return events.getLast();
  }
}
