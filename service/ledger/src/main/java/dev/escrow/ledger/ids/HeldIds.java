package dev.escrow.ledger.ids;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.proto.RequestIdsState;
import org.jspecify.annotations.Nullable;

/**
 * Ties holds to their minted IDs, so that such an ID makes one hold and one charge, though its hold
 * and its record are forgotten at different times.
 *
 * <p>A new hold copies its ID's record. If there is none it leaves a <em>marker</em> in its place,
 * so that the redemption or cancel which replaces the marker tells the hold. The marker also puts
 * the ID's time among those that stay expired for ever, and no hold is forgotten before that.
 *
 * <p>Version 11 did none of this. So no ID is forgotten while one of its holds is open, and the IDs
 * that its holds may have had stay expired once they have been.
 */
public final class HeldIds {
  private final LedgerContext site;
  private final TimedIds minted;
  private final HoldIds holds;

  /** No hold of version 11 has an ID that was minted after this. It is 0 under that version. */
  private long newestUntrackedMillis;

  /** How much of the time up to that has expired. */
  private long expiredUntrackedMillis;

  HeldIds(LedgerContext site, TimedIds minted, HoldIds holds) {
    this.site = site;
    this.minted = minted;
    this.holds = holds;
  }

  private boolean isInForce() {
    return site.upgrade.active() >= ProtocolVersion.SECOND;
  }

  /** Follows the time of an entry. */
  void advance() {
    if (!isInForce()) {
      return;
    }
    if (newestUntrackedMillis == 0) {
      newestUntrackedMillis = holds.hasRecords() ? minted.latestMillis() : 1;
    }
    if (!site.wallClock.mayBeFarAhead()) {
      expiredUntrackedMillis =
          Math.clamp(minted.expiryMillis(), expiredUntrackedMillis, newestUntrackedMillis);
    }
  }

  /** Whether a capture may need any of the minted IDs' records, however old. */
  boolean needAllRecords() {
    return isInForce() && holds.hasUntracked();
  }

  /** The holds that closed in this second or later must be remembered, for their IDs' sake. */
  public long neededSinceSecond() {
    if (!isInForce()) {
      return Long.MAX_VALUE;
    }
    long longest = IdKind.HOLD.longestKeptSeconds(site.wallClock.retentionSeconds());
    return expiredUntrackedMillis < newestUntrackedMillis
        ? Math.min(minted.endedSecond(), site.nowSecond() - longest)
        : minted.endedSecond();
  }

  /** Why a redemption's ID can make no hold, given that none is remembered under it. */
  @Nullable Answer objectionToHold(RequestId id) {
    boolean mayHaveMadeOne =
        isInForce()
            && id.minted()
            && (id.mintedMillis() <= expiredUntrackedMillis || minted.wasUsedEarly(id));
    return mayHaveMadeOne ? Answer.No.EXPIRED : minted.objectionTo(id);
  }

  /** What a hold under this redemption's ID begins with. It will be told of any change. */
  public IdUse track(RequestId id) {
    IdUse use = useOf(id);
    if (id.minted() && use.equals(IdUse.NONE)) {
      minted.leaveMarker(id);
    }
    return use;
  }

  /** What the records still show. An own ID is new once it is forgotten, so nothing is carried. */
  public IdUse useOf(RequestId id) {
    if (!isInForce()) {
      return IdUse.UNTRACKED;
    }
    if (!id.minted()) {
      return IdUse.NONE;
    }
    Charge record = minted.stored(id);
    if (record == null) {
      return minted.mayBeForgotten(id) ? IdUse.FORGOTTEN : IdUse.NONE;
    }
    return TimedIds.isMarker(record) ? IdUse.NONE : IdUse.of(record);
  }

  /**
   * Comes before a redemption is recorded, or with no units a cancel. A redemption that has waited
   * for its rights may have outlasted the marker.
   */
  public void tellHold(Key account, RequestId id, long units) {
    if (id.minted() && holds.hasTracked()) {
      Charge record = minted.stored(id);
      if (record == null ? minted.mayBeForgotten(id) : TimedIds.isMarker(record)) {
        holds.noteUse(account, id, new IdUse(IdUse.Kind.RECORDED, units));
      }
    }
  }

  void save(RequestIdsState.Builder state) {
    state
        .setNewestUntrackedHoldMillis(newestUntrackedMillis)
        .setExpiredUntrackedHoldMillis(expiredUntrackedMillis);
  }

  void load(RequestIdsState state) {
    newestUntrackedMillis = state.getNewestUntrackedHoldMillis();
    expiredUntrackedMillis = state.getExpiredUntrackedHoldMillis();
  }
}
