package dev.escrow.archive;

import static java.util.Objects.requireNonNullElse;

import dev.escrow.api.Event;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Works out what is left of an account's lots, from its events in order of time.
 *
 * <p>Each debit uses up the unexpired lot that expires soonest, and a capture uses those that had
 * not expired as its hold was made. Besides, the lots never hold more than the balance. So units
 * that were spent after they expired are not taken again from a later purchase, nor are those that
 * a slow clock shows as spent before they were bought.
 */
final class LotReplay {
  private static final Pattern EXPIRY_ID =
      Pattern.compile(Lot.EXPIRY_PREFIX + "[0-9a-f]{24}(:.+)?");

  private final Map<String, Lot> unbought = new HashMap<>();
  private final TreeSet<Lot> open =
      new TreeSet<>(Comparator.comparingLong(Lot::expiresMillis).thenComparing(Lot::ref));
  private final PriorityQueue<Lot> byPurchase =
      new PriorityQueue<>(Comparator.comparingLong(Lot::boughtMillis));

  /** The lots whose units the balance has counted ahead of their events. */
  private final Set<String> backdated = new HashSet<>();

  private final Inflows inflows;

  private long openUnits;
  private long balance;

  /** Starts at that time, at which the account had that balance less all later {@link #lostBy}. */
  LotReplay(List<Lot> lots, long sinceMillis, long balance, Inflows inflows) {
    this.inflows = inflows;
    this.balance = balance;
    for (Lot lot : lots) {
      if (lot.boughtMillis() < sinceMillis) {
        keep(lot);
      } else {
        unbought.put(lot.ref(), lot);
        byPurchase.add(lot);
      }
    }
  }

  /** The lost debits that the event stands for. */
  static long lostBy(Event event) {
    return event.type() == Event.Type.ADJUSTMENT ? Math.max(0, -event.units()) : 0;
  }

  void apply(Event event) {
    openBackdatedBefore(event.time().toEpochMilli());
    balance += backdated.remove(event.ref()) ? 0 : event.change() + lostBy(event);
    Lot bought = event.type() == Event.Type.PURCHASE ? unbought.remove(event.ref()) : null;
    if (bought != null) {
      keep(bought);
    } else if (event.type() == Event.Type.WITHDRAWAL && EXPIRY_ID.matcher(event.id()).matches()) {
      expire(event);
    } else if (event.type() == Event.Type.WRITE_OFF) {
      use(event.units(), _ -> true); // The lost site may have spent these units before any expiry.
    } else if (event.isCapture()) {
      capture(event);
    } else if (event.type().sign() < 0) {
      use(event.units(), lot -> lot.usableMillis() > event.time().toEpochMilli());
    }
    use(openUnits - balance, _ -> true);
  }

  /**
   * A hold cannot have reserved units that came after it. If the others were too few, it had
   * expired ones. One whose time is not known is taken to precede every expiry.
   */
  private void capture(Event event) {
    long heldMillis = requireNonNullElse(event.heldAt(), Instant.EPOCH).toEpochMilli();
    Predicate<Lot> hadExpired = lot -> lot.usableMillis() <= heldMillis;
    long expired =
        open.stream()
            .takeWhile(lot -> lot.expiresMillis() <= heldMillis)
            .filter(hadExpired)
            .mapToLong(Lot::units)
            .sum();
    long used = 0;
    if (expired > 0) {
      long older = balance - inflows.between(heldMillis, event.time().toEpochMilli());
      used = Math.clamp(expired - older, 0, Math.min(expired, event.units()));
    }
    use(used, hadExpired);
    use(event.units() - used, hadExpired.negate());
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

  /** The lots that have units left at that time, with the soonest to expire first. */
  List<Lot> leftAt(long millis) {
    openBackdatedBefore(millis);
    return List.copyOf(open);
  }

  /** See {@link Lots#allowFor}. Any other lot has been opened by its own event. */
  private void openBackdatedBefore(long millis) {
    while (!byPurchase.isEmpty() && byPurchase.element().boughtMillis() < millis) {
      Lot lot = unbought.remove(byPurchase.remove().ref());
      if (lot != null) {
        backdated.add(lot.ref());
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
    }
  }
}
