package dev.escrow.archive;

import static java.util.Objects.requireNonNullElse;

import dev.escrow.api.Event;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Works out what is left of an account's lots, from its events in order of time.
 *
 * <p>Each debit uses up the unexpired lot that expires soonest, and a capture uses those that had
 * not expired as its hold was made. Besides, the lots never hold more than the balance. So units
 * that were spent after they expired are not taken again from a later purchase, nor are those that
 * a slow clock shows as spent before they were bought.
 *
 * <p>A write-off takes nothing from the lots. It marks as {@link Lot#lost} the units that a debit
 * would have taken then. If a later debit uses those, the mark moves on to the units that it would
 * have used instead. So the spendable units are right if no credit comes, and all are if one does.
 */
final class LotReplay {
  private static final Pattern EXPIRY_ID =
      Pattern.compile(Lot.EXPIRY_PREFIX + "[0-9a-f]{24}(:.+)?");

  private static final Comparator<Lot> BY_EXPIRY =
      Comparator.comparingLong(Lot::expiresMillis).thenComparing(Lot::name);

  /** The lots that have units, with the soonest to expire first, and their losses. */
  record Standing(List<Lot> lots, LotLosses losses) {
    static final Standing EMPTY = new Standing(List.of(), LotLosses.NONE);

    List<Lot> spendable() {
      return lots.stream()
          .filter(lot -> lot.spendable() > 0)
          .map(lot -> lot.with(lot.spendable(), 0))
          .toList();
    }

    boolean awaitsACredit() {
      return lots.stream().anyMatch(lot -> lot.lost() > 0);
    }

    List<Lot> dueBy(long millis) {
      return spendable().stream().filter(lot -> lot.expiresMillis() <= millis).toList();
    }
  }

  private final Map<String, Lot> unbought = new HashMap<>();
  private final TreeSet<Lot> open = new TreeSet<>(BY_EXPIRY);

  private final PriorityQueue<Lot> byPurchase =
      new PriorityQueue<>(Comparator.comparingLong(Lot::boughtMillis));

  /** By lot, the units that the balance has counted ahead of their events. */
  private final Map<String, Long> backdated = new HashMap<>();

  private final Inflows inflows = new Inflows();
  private final LotPremises premises;
  private final DebitTimes times;

  /** It has the events from this time on. */
  private final long observedMillis;

  // What the debits so far have asked of the times.
  private final Set<String> sites = new TreeSet<>();
  private long lastDatedMillis = Long.MIN_VALUE;

  private long neededSinceMillis;
  private long openUnits;
  private long lostUnits;
  private long balance;
  private LotLosses losses;

  /**
   * Starts at the premises' time, at which the account had that balance less all later {@link
   * #lostBy}. It is to {@link #observe} the events from the given time until then.
   */
  LotReplay(LotPremises premises, long observedMillis, long balance) {
    this(premises, observedMillis, balance, premises.losses());
    for (Lot lot : premises.lots()) {
      if (lot.boughtMillis() < premises.sinceMillis()) {
        keep(lot);
      } else {
        await(lot);
      }
    }
  }

  /** Goes on from a checkpoint with which the premises agree. */
  LotReplay(LotPremises premises, ReplayCheckpoint from) {
    this(premises, from.observedMillis(), from.balance(), from.losses());
    for (Lot lot : premises.lots()) {
      Long units = from.lots().get(lot.name());
      if (units == null) {
        await(lot);
      } else {
        keep(lot.with(units, from.lost().getOrDefault(lot.name(), 0L)));
      }
    }
    backdated.putAll(from.backdated());
    from.inflows().forEach(inflows::add);
    sites.addAll(from.sites());
    lastDatedMillis = from.lastDatedMillis();
  }

  private LotReplay(LotPremises premises, long observedMillis, long balance, LotLosses losses) {
    this.premises = premises;
    times = premises.times();
    this.observedMillis = observedMillis;
    neededSinceMillis = observedMillis;
    this.balance = balance;
    this.losses = losses;
  }

  private void await(Lot lot) {
    unbought.put(lot.name(), lot);
    byPurchase.add(lot);
  }

  /** Its state, once it has had every event before that time. */
  ReplayCheckpoint checkpointAt(long untilMillis) {
    Map<String, Long> shares = new TreeMap<>();
    premises.lots().stream()
        .filter(lot -> !unbought.containsKey(lot.name()))
        .forEach(lot -> shares.put(lot.name(), 0L));
    open.forEach(lot -> shares.put(lot.name(), lot.units()));
    Map<String, Long> lost = new TreeMap<>();
    open.stream().filter(lot -> lot.lost() > 0).forEach(lot -> lost.put(lot.name(), lot.lost()));
    List<String> seen = List.copyOf(sites);
    return new ReplayCheckpoint(
        observedMillis,
        untilMillis,
        premises.digest(untilMillis, shares.keySet(), seen, lastDatedMillis),
        balance,
        losses,
        shares,
        lost,
        backdated,
        inflows.unitsByMillis(),
        seen,
        lastDatedMillis);
  }

  /** The lost debits that the event stands for. */
  static long lostBy(Event event) {
    return event.type() == Event.Type.ADJUSTMENT ? Math.max(0, -event.units()) : 0;
  }

  /** The replay is right only if it has had the events from this time on. */
  long neededSinceMillis() {
    return neededSinceMillis;
  }

  boolean startsBefore(long millis) {
    return premises.sinceMillis() < millis;
  }

  boolean hasHadEnough() {
    return neededSinceMillis >= observedMillis;
  }

  /** Follows an event without booking it on any lot, as is due for one from before the start. */
  void observe(Event event) {
    if (event.change() > 0) {
      // A restored purchase is dated as early as it can be, but may have come after any debit.
      boolean isRestored = event.type() == Event.Type.PURCHASE && event.site().isEmpty();
      inflows.add(isRestored ? Long.MAX_VALUE : event.time().toEpochMilli(), event.change());
    } else if (isSpending(event)) {
      sites.add(event.site());
      lastDatedMillis = Math.max(lastDatedMillis, times.datedMillis(event));
      inflows.spendBefore(times.earliestMillis(event), event.units());
    }
  }

  /**
   * The events before that time are deleted, and left that balance. It is taken to have come as
   * late as it can have, so that an expiry may take too little but never too much.
   */
  void observeDeleted(long untilMillis, long left) {
    inflows.add(untilMillis - 1, Math.max(0, left));
  }

  void apply(Event event) {
    if (event.change() == 0) {
      return;
    }
    long millis = event.time().toEpochMilli();
    observe(event);
    openBackdatedBefore(millis);
    balance += event.change() + lostBy(event);
    if (event.type() == Event.Type.PURCHASE) {
      buy(Lot.nameOf(event));
    } else if (isExpiry(event)) {
      expire(event);
    } else if (isSpending(event)) {
      spend(event);
    } else if (millis >= premises.lossesAsOfMillis()) {
      followLosses(event);
    }
    use(openUnits - lostUnits - Math.max(0, balance), _ -> true);
  }

  /** A partial credit frees the last units to expire, so that none expires too early. */
  private void followLosses(Event event) {
    losses = losses.after(event, premises.unheard());
    if (event.type() == Event.Type.WRITE_OFF) {
      var _ = markLost(event.units(), _ -> true);
    }
    for (Lot lot = open.isEmpty() ? null : open.last();
        lot != null && lostUnits > losses.uncredited();
        lot = open.lower(lot)) {
      replace(lot, lot.units(), Math.max(0, lot.lost() - (lostUnits - losses.uncredited())));
    }
  }

  private void buy(String name) {
    balance -= requireNonNullElse(backdated.remove(name), 0L);
    Lot lot = unbought.remove(name);
    if (lot != null) {
      keep(lot);
    }
  }

  private static boolean isExpiry(Event event) {
    return event.type() == Event.Type.WITHDRAWAL && EXPIRY_ID.matcher(event.id()).matches();
  }

  private static boolean isSpending(Event event) {
    return event.type().sign() < 0 && event.type() != Event.Type.WRITE_OFF && !isExpiry(event);
  }

  /**
   * A debit cannot have had units that came after it, or after its hold. If the others were too
   * few, it had expired ones.
   */
  private void spend(Event debit) {
    long datedMillis = times.datedMillis(debit);
    Predicate<Lot> hadExpired = lot -> lot.usableMillis() <= datedMillis;
    long expired = 0;
    for (Lot lot : open) {
      if (lot.expiresMillis() > datedMillis) {
        break;
      }
      expired += hadExpired.test(lot) ? lot.units() : 0;
    }
    long used = 0;
    if (expired > 0) {
      long older = unitsFromBefore(times.earliestMillis(debit));
      used = Math.clamp(expired - older, 0, Math.min(expired, debit.units()));
    }
    use(used, hadExpired);
    use(debit.units() - used, hadExpired.negate());
  }

  private long unitsFromBefore(long millis) {
    neededSinceMillis = Math.min(neededSinceMillis, millis);
    long ahead = backdated.values().stream().mapToLong(Long::longValue).sum();
    return balance + lostUnits - ahead - inflows.leftSince(millis);
  }

  /**
   * An expiry takes the soonest lots, whichever it is named after. It can exceed those that are
   * due, since a capture may have been booked on units that it was already holding.
   *
   * <p>Earlier releases ended a lot by a withdrawal under its plain ID. Release 1.0, whose feeds
   * have no stamp, forgot the lot before it had archived that, so no other lot pays for it.
   */
  private void expire(Event withdrawal) {
    long rest = openUnits - withdrawal.units();
    boolean isPlain = withdrawal.id().lastIndexOf(':') < Lot.EXPIRY_PREFIX.length();
    if (isPlain) {
      sites.add(withdrawal.site());
      open.stream()
          .filter(lot -> lot.spendable() > 0 && lot.expiryId().equals(withdrawal.id()))
          .findFirst()
          .ifPresent(ended -> use(ended.spendable(), lot -> lot.name().equals(ended.name())));
    }
    if (!isPlain || times.isStamped(withdrawal)) {
      use(openUnits - rest, _ -> true);
    }
  }

  Standing standingAt(long millis) {
    openBackdatedBefore(millis);
    return new Standing(List.copyOf(open), losses);
  }

  /** See {@link Lots#allowFor}. Any other lot has been opened by its own event. */
  private void openBackdatedBefore(long millis) {
    while (!byPurchase.isEmpty() && byPurchase.element().boughtMillis() < millis) {
      Lot lot = unbought.remove(byPurchase.remove().name());
      if (lot != null) {
        backdated.put(lot.name(), lot.units());
        balance += lot.units();
        keep(lot);
      }
    }
  }

  private void use(long units, Predicate<Lot> usable) {
    long lostBefore = lostUnits;
    long wanted = units;
    for (Lot lot = soonest(); lot != null && wanted > 0; lot = open.higher(lot)) {
      if (usable.test(lot)) {
        long left = Math.max(0, lot.units() - wanted);
        wanted -= lot.units();
        replace(lot, left, Math.min(lot.lost(), left));
      }
    }
    // What finds no such lot may have been paid with expired units.
    var _ = markLost(markLost(lostBefore - lostUnits, usable), _ -> true);
  }

  /** Returns how many of those units the lots did not have. */
  private long markLost(long units, Predicate<Lot> usable) {
    long wanted = units;
    for (Lot lot = soonest(); lot != null && wanted > 0; lot = open.higher(lot)) {
      if (usable.test(lot)) {
        long more = Math.min(wanted, lot.spendable());
        wanted -= more;
        replace(lot, lot.units(), lot.lost() + more);
      }
    }
    return wanted;
  }

  private @Nullable Lot soonest() {
    return open.isEmpty() ? null : open.first();
  }

  private void replace(Lot lot, long units, long lost) {
    open.remove(lot);
    openUnits -= lot.units();
    lostUnits -= lot.lost();
    keep(lot.with(units, lost));
  }

  private void keep(Lot lot) {
    if (lot.units() > 0) {
      open.add(lot);
      openUnits += lot.units();
      lostUnits += lot.lost();
    }
  }
}
