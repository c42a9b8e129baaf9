package dev.escrow.archive;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/**
 * One try at withdrawing an account's due lots.
 *
 * <p>The account may spend and buy at any moment, so no balance or replay stays true until a
 * withdrawal. The units are therefore {@linkplain #hold held} first. Once the archive has every
 * event from before that, a replay tells how many of them have expired, and {@link #finish} takes
 * those. Later debits cannot have used them.
 *
 * <p>Others' holds are taken to be of the first lots' units, which wait until those close. The
 * balance is read again after the holds are made, so of two archivers at least one sees the
 * other's.
 */
final class Expiry {
  /** If the archiver dies, its holds end after this time. */
  private static final long HOLD_SECONDS = 90;

  /**
   * What can be withdrawn of a lot.
   *
   * @param isAll false if more of it is in others' holds
   */
  private record Share(long units, boolean isAll) {
    static final Share NONE = new Share(0, true);
  }

  private record Held(Lot lot, String id, Reply.Hold hold) {}

  private final Function<Call, Reply> cluster;
  private final String account;
  private final List<Held> holds = new ArrayList<>();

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

  /** Reserves what seems to be due. */
  void hold(List<Lot> lots) {
    if (lots.isEmpty()) {
      return;
    }
    readBalance();
    Map<String, Share> shares = sharesOf(lots);
    lots.forEach(lot -> hold(lot, shares.getOrDefault(lot.ref(), Share.NONE)));
    if (!holds.isEmpty()) {
      readBalance();
    }
  }

  /** An ID makes only one hold, so a lot's own may have been used up by an earlier try. */
  private void hold(Lot lot, Share share) {
    if (share.units > 0 && !(share.isAll && holdUnder(lot.expiryId(), lot, share.units))) {
      var _ = holdUnder(lot.expiryId() + ":" + UUID.randomUUID(), lot, share.units);
    }
  }

  /** Returns false if the ID is used up. */
  private boolean holdUnder(String id, Lot lot, long units) {
    Reply reply = cluster.apply(Call.holdForWithdrawal(account, id, units, HOLD_SECONDS));
    if (reply instanceof Reply.Hold hold && hold.state() == HoldState.OPEN) {
      holds.add(new Held(lot, id, hold));
      return true;
    }
    return reply instanceof Reply.Problem problem && problem.code() != Code.ID_REUSED;
  }

  private void readBalance() {
    remaining = 0;
    if (cluster.apply(Call.balance(account)) instanceof Reply.Balance balance) {
      long own = holds.stream().mapToLong(held -> held.hold.units()).sum();
      remaining = balance.remaining();
      wasEmpty |= remaining == 0;
      reservedByOthers = Math.max(reservedByOthers, balance.reserved() - own);
    }
  }

  /** By each lot's reference. */
  private Map<String, Share> sharesOf(List<Lot> lots) {
    Map<String, Share> shares = new HashMap<>();
    long reserved = reservedByOthers;
    long available = Math.max(0, remaining - reserved);
    for (Lot lot : lots) {
      long spared = Math.min(reserved, lot.units());
      long units = Math.min(available, lot.units() - spared);
      shares.put(lot.ref(), new Share(units, spared == 0));
      reserved -= spared;
      available -= units;
    }
    return shares;
  }

  /**
   * Closes the holds. A lot ends by its events, so one whose withdrawal fails is due again.
   *
   * @param lots what is due, by an archive that has caught up since {@link #hold}
   */
  void finish(List<Lot> lots) {
    Map<String, Share> shares = sharesOf(lots);
    for (Held held : holds) {
      Share share = shares.getOrDefault(held.lot.ref(), Share.NONE);
      long units = Math.min(share.units, held.hold.units());
      boolean leavesSome = !share.isAll || units < share.units;
      boolean endsLot = held.id.equals(held.lot.expiryId());
      var _ =
          cluster.apply(
              Call.withdrawHeld(
                  account, held.hold.site(), held.id, leavesSome && endsLot ? 0 : units));
    }
  }
}
