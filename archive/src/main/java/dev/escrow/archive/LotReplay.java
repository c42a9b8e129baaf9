package dev.escrow.archive;

import dev.escrow.api.Event;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Works out what is left of an account's lots, from its events in order of time.
 *
 * <p>Each debit uses up the unexpired lot that expires soonest, and a capture uses those that had
 * not expired as its hold was made. Besides, the lots never hold more than the balance. So units
 * that were spent after they expired are not taken again from a later purchase, nor are those that
 * a slow clock shows as spent before they were bought.
 *
 * <p>A write-off comes out of the lots, since the lost site may have spent those units. What comes
 * back of it returns to the same lots, and so expires when they do.
 */
final class LotReplay {
  private static final Pattern EXPIRY_ID =
      Pattern.compile(Lot.EXPIRY_PREFIX + "[0-9a-f]{24}(:.+)?");

  private static final Comparator<Lot> BY_EXPIRY =
      Comparator.comparingLong(Lot::expiresMillis).thenComparing(Lot::ref);

  private final Map<String, Lot> unbought = new HashMap<>();
  private final TreeSet<Lot> open = new TreeSet<>(BY_EXPIRY);

  /** The lots that have no units left, but some that are written off. */
  private final TreeSet<Lot> emptied = new TreeSet<>(BY_EXPIRY);

  /** These stay listed, so that what is stored of their write-offs is replaced. */
  private final Set<String> hadWriteOffs = new HashSet<>();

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
  private long balance;

  /** The most that adjustments may give back. Any more of them stands for lost purchases. */
  private long unheard;

  /**
   * Starts at the premises' time, at which the account had that balance less all later {@link
   * #lostBy}. It is to {@link #observe} the events from the given time until then.
   */
  LotReplay(LotPremises premises, long observedMillis, long balance) {
    this(premises, observedMillis, balance, Math.max(0, premises.unheard()));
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
    this(premises, from.observedMillis(), from.balance(), from.unheard());
    for (Lot lot : premises.lots()) {
      ReplayCheckpoint.Share share = from.lots().get(lot.ref());
      if (share == null) {
        await(lot);
      } else {
        keep(lot.with(share.units(), share.writtenOff()));
      }
    }
    backdated.putAll(from.backdated());
    from.inflows().forEach(inflows::add);
    sites.addAll(from.sites());
    lastDatedMillis = from.lastDatedMillis();
  }

  private LotReplay(LotPremises premises, long observedMillis, long balance, long unheard) {
    this.premises = premises;
    times = premises.times();
    this.observedMillis = observedMillis;
    neededSinceMillis = observedMillis;
    this.balance = balance;
    this.unheard = unheard;
    premises.lots().stream()
        .filter(lot -> lot.writtenOff() > 0)
        .forEach(lot -> hadWriteOffs.add(lot.ref()));
  }

  private void await(Lot lot) {
    unbought.put(lot.ref(), lot);
    byPurchase.add(lot);
  }

  /** Its state, once it has had every event before that time. */
  ReplayCheckpoint checkpointAt(long untilMillis) {
    Map<String, ReplayCheckpoint.Share> shares = new TreeMap<>();
    premises.lots().stream()
        .filter(lot -> !unbought.containsKey(lot.ref()))
        .forEach(lot -> shares.put(lot.ref(), new ReplayCheckpoint.Share(0, 0)));
    all()
        .forEach(
            lot ->
                shares.put(lot.ref(), new ReplayCheckpoint.Share(lot.units(), lot.writtenOff())));
    List<String> seen = List.copyOf(sites);
    return new ReplayCheckpoint(
        observedMillis,
        untilMillis,
        premises.digest(untilMillis, shares.keySet(), seen, lastDatedMillis),
        balance,
        unheard,
        shares,
        backdated,
        inflows.unitsByMillis(),
        seen,
        lastDatedMillis);
  }

  /** The lost debits that the event stands for. */
  static long lostBy(Event event) {
    return event.type() == Event.Type.ADJUSTMENT ? Math.max(0, -event.units()) : 0;
  }

  /** Whether the event can give written-off units back. */
  static boolean mayRestore(Event event) {
    return event.change() > 0
        && switch (event.type()) {
          case CREDIT, WRITE_OFF, ADJUSTMENT -> true;
          default -> false;
        };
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
      inflows.add(event.time().toEpochMilli(), event.change());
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
    observe(event);
    openBackdatedBefore(event.time().toEpochMilli());
    balance += backdated.remove(event.ref()) != null ? 0 : event.change() + lostBy(event);
    Lot bought = event.type() == Event.Type.PURCHASE ? unbought.remove(event.ref()) : null;
    if (bought != null) {
      keep(bought);
    } else if (isExpiry(event)) {
      expire(event);
    } else if (mayRestore(event)) {
      restore(event);
    } else if (event.type() == Event.Type.WRITE_OFF) {
      writeOff(event.units());
    } else if (isSpending(event)) {
      spend(event);
    }
    use(openUnits - balance, _ -> true);
  }

  private void writeOff(long units) {
    for (long wanted = units; wanted > 0 && !open.isEmpty(); ) {
      Lot lot = open.first();
      long taken = Math.min(wanted, lot.units());
      replace(lot, lot.writeOff(taken));
      wanted -= taken;
    }
  }

  /** The last lot comes first, since the lost site will have spent those that expire soonest. */
  private void restore(Event event) {
    long wanted = event.change();
    if (event.type() == Event.Type.ADJUSTMENT) {
      wanted = Math.min(wanted, unheard);
      unheard -= wanted;
    }
    for (Lot lot : all().reversed()) {
      long back = Math.min(wanted, lot.writtenOff());
      replace(lot, lot.writeOff(-back));
      wanted -= back;
    }
  }

  private void replace(Lot old, Lot changed) {
    open.remove(old);
    emptied.remove(old);
    openUnits -= old.units();
    keep(changed);
  }

  private List<Lot> all() {
    return Stream.concat(open.stream(), emptied.stream()).sorted(BY_EXPIRY).toList();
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
    return balance - ahead - inflows.leftSince(millis);
  }

  /**
   * An expiry can exceed its lot. Two archivers may take the units that are due in the name of one
   * lot, and a capture may have been booked on units that the expiry was already holding.
   */
  private void expire(Event withdrawal) {
    long rest = openUnits - withdrawal.units();
    use(withdrawal.units(), lot -> withdrawal.id().startsWith(lot.expiryId()));
    use(openUnits - rest, _ -> true);
    use(openUnits, lot -> lot.expiryId().equals(withdrawal.id()));
  }

  /**
   * The lots that have units left or written off at that time, with the soonest to expire first.
   */
  List<Lot> leftAt(long millis) {
    openBackdatedBefore(millis);
    return all();
  }

  /** See {@link Lots#allowFor}. Any other lot has been opened by its own event. */
  private void openBackdatedBefore(long millis) {
    while (!byPurchase.isEmpty() && byPurchase.element().boughtMillis() < millis) {
      Lot lot = unbought.remove(byPurchase.remove().ref());
      if (lot != null) {
        backdated.put(lot.ref(), lot.units());
        balance += lot.units();
        keep(lot);
      }
    }
  }

  private void use(long units, Predicate<Lot> usable) {
    Iterator<Lot> lots = open.iterator();
    for (long wanted = units; wanted > 0 && lots.hasNext(); ) {
      Lot lot = lots.next();
      if (usable.test(lot)) {
        lots.remove();
        openUnits -= lot.units();
        keep(lot.less(wanted));
        wanted -= lot.units();
      }
    }
  }

  private void keep(Lot lot) {
    if (lot.units() > 0) {
      open.add(lot);
      openUnits += lot.units();
    } else if (lot.writtenOff() > 0 || hadWriteOffs.contains(lot.ref())) {
      emptied.add(lot);
    }
  }
}
