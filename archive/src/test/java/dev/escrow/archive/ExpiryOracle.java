package dev.escrow.archive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What one account must have once every purchase has expired and every hold has closed. It is told
 * of the calls by their true times, sees no event, and shares no code with the archive.
 *
 * <p>A debit takes from the unexpired purchases, soonest first, then from lasting units, and only
 * then from expired ones. A capture is a debit at the moment of its hold. An expiry is no debit. A
 * write-off that is credited never happened, and the rest of it is a debit at the fence.
 */
final class ExpiryOracle {
  static final long NEVER = Long.MAX_VALUE;

  /** The units are negative for a debit. */
  private static final class Act {
    final long millis;
    final long expiresMillis;
    long units;

    Act(long millis, long units, long expiresMillis) {
      this.millis = millis;
      this.units = units;
      this.expiresMillis = expiresMillis;
    }
  }

  private record Capture(long heldMillis, long millis, long units) {}

  private final List<Act> acts = new ArrayList<>();
  private final List<Act> writeOffs = new ArrayList<>();
  private final List<Capture> captures = new ArrayList<>();

  void gain(long millis, long units, long expiresMillis) {
    acts.add(new Act(millis, units, expiresMillis));
  }

  void debit(long millis, long units) {
    acts.add(new Act(millis, -units, NEVER));
  }

  void capture(long heldMillis, long millis, long units) {
    debit(heldMillis, units);
    captures.add(new Capture(heldMillis, millis, units));
  }

  /** So many units were lost unspent. */
  void writeOff(long millis, long units) {
    debit(millis, units);
    writeOffs.add(acts.getLast());
  }

  /** It undoes the newest write-offs. Any more returns a second charge of a job, and lasts. */
  void credit(long millis, long units) {
    long left = units;
    for (Act writeOff : writeOffs.reversed()) {
      long undone = Math.min(left, -writeOff.units);
      writeOff.units += undone;
      left -= undone;
    }
    gain(millis, left, NEVER);
  }

  boolean hasUncreditedWriteOff() {
    return writeOffs.stream().anyMatch(writeOff -> writeOff.units < 0);
  }

  /** The lasting units that are left. No fault excuses an account that has fewer. */
  long least() {
    long lasting = 0;
    List<Act> lots = new ArrayList<>();
    for (Act act : acts.stream().sorted(Comparator.comparingLong(each -> each.millis)).toList()) {
      if (act.expiresMillis != NEVER) {
        lots.add(new Act(act.millis, act.units, act.expiresMillis));
        lots.sort(Comparator.comparingLong(lot -> lot.expiresMillis));
      } else if (act.units >= 0) {
        lasting += act.units;
      } else {
        long unpaid = -act.units;
        for (Act lot : lots) {
          long taken = lot.expiresMillis > act.millis ? Math.min(unpaid, lot.units) : 0;
          lot.units -= taken;
          unpaid -= taken;
        }
        lasting = Math.max(0, lasting - unpaid);
      }
    }
    return lasting;
  }

  /** Without faults, only a hold that was open as units came or expired leaves any doubt. */
  long most() {
    return least() + captures.stream().filter(this::isInDoubt).mapToLong(Capture::units).sum();
  }

  private boolean isInDoubt(Capture capture) {
    return acts.stream()
        .filter(act -> act.units >= 0)
        .flatMap(act -> List.of(act.millis, act.expiresMillis).stream())
        .anyMatch(millis -> capture.heldMillis <= millis && millis <= capture.millis);
  }
}
