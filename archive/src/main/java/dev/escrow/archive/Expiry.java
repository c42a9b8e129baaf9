package dev.escrow.archive;

import dev.escrow.api.Call;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One try at withdrawing an account's due lots.
 *
 * <p>The account may spend and buy at any moment, so no balance or replay stays true until a
 * withdrawal. The units are therefore {@linkplain #hold held} first. Once the archive has every
 * event from before that, a replay tells how many of them have expired, and {@link #finish} takes
 * those. Later debits cannot have used them.
 *
 * <p>One hold serves all the account's lots, and only the {@link LotReplay} says which of them pay
 * for it. As many units as others hold wait until those holds close. The balance is read again
 * after the hold is made, so of two archivers at least one sees the other's.
 */
final class Expiry {
  /** If the archiver dies, its holds end after this time. */
  private static final long HOLD_SECONDS = 90;

  private final Function<Call, Reply> cluster;
  private final String account;
  private String id = "";
  private Reply.@Nullable Hold held;

  /** The balance has not shown the holds on any lot that expires after this time. */
  private long dueMillis;

  /** By the last balance, or 0 if that was incomplete. */
  private long remaining;

  private long reservedByOthers;
  private boolean wasEmpty;

  Expiry(Function<Call, Reply> cluster, String account) {
    this.cluster = cluster;
    this.account = account;
  }

  String account() {
    return account;
  }

  /** Whether some of the units may have to wait for others' holds. */
  boolean metHolds() {
    return reservedByOthers > 0;
  }

  /** Whether the account had nothing, so that the lots are used up whatever its events say. */
  boolean wasEmpty() {
    return wasEmpty;
  }

  /** Reserves what seems to be due of those lots, of which the soonest comes first. */
  void hold(List<Lot> lots) {
    if (lots.isEmpty()) {
      return;
    }
    dueMillis = lots.getLast().expiresMillis();
    readBalance();
    long units = withdrawableOf(lots);
    // Each try has a new ID, since the cluster would return the units of one that it has had.
    id = lots.getFirst().expiryId() + ":" + UUID.randomUUID();
    if (units > 0
        && cluster.apply(Call.holdForWithdrawal(account, id, units, HOLD_SECONDS))
            instanceof Reply.Hold hold
        && hold.state() == HoldState.OPEN) {
      held = hold;
      readBalance();
    }
  }

  private void readBalance() {
    remaining = 0;
    if (cluster.apply(Call.balance(account)) instanceof Reply.Balance balance) {
      remaining = balance.remaining();
      wasEmpty |= remaining == 0;
      reservedByOthers =
          Math.max(reservedByOthers, balance.reserved() - (held == null ? 0 : held.units()));
    }
  }

  private long withdrawableOf(List<Lot> lots) {
    long due =
        lots.stream().filter(lot -> lot.expiresMillis() <= dueMillis).mapToLong(Lot::units).sum();
    return Math.max(0, Math.min(due, remaining) - reservedByOthers);
  }

  /**
   * Closes the hold. A lot ends by its events, so one whose withdrawal fails is due again.
   *
   * @param lots what is due, by an archive that has caught up since {@link #hold}
   */
  void finish(List<Lot> lots) {
    if (held != null) {
      long units = Math.min(withdrawableOf(lots), held.units());
      var _ = cluster.apply(Call.withdrawHeld(account, held.site(), id, units));
    }
  }
}
