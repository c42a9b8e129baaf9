package dev.escrow.ledger.ids;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.IndexStorage;
import dev.escrow.ledger.dedup.Legacy;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.FlatRequests;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.RefundParts;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.proto.RequestIdsState;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Spools;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The redemptions that this site has said yes to. Only one site ever charges a minted ID, so those
 * expire by that site's time ({@link TimedIds}). Any site may charge a caller's own ID, so those
 * expire by the generations that all sites share ({@link OwnIds}).
 */
public final class RequestIds implements Component {
  /** It is no position. */
  public static final long NOT_CHARGED = -1;

  public final RefundRecords refundRecords;
  public final RefundList refundList;
  public final Chains chains;
  public final HeldIds held;

  private final LedgerContext site;
  private final TimedIds minted;
  private final OwnIds own;
  private final MintedRefunds mintedRefunds;
  private final List<ReplayedCharges> replayedBySlot;
  private final HoldIds holds;

  public RequestIds(LedgerContext site, LedgerStorage storage, HoldIds holds) {
    this.site = site;
    this.holds = holds;
    minted = new TimedIds(site, IdKind.MINTED, storage);
    held = new HeldIds(site, minted, holds);
    own = new OwnIds(site, storage);
    refundRecords = own.refundRecords;
    refundList = new RefundList(site, Spools.REFUND_LIST.on(storage));
    chains = new Chains(site, own);
    mintedRefunds = new MintedRefunds(site, storage);
    replayedBySlot =
        IntStream.range(0, site.topology.slots())
            .mapToObj(slot -> new ReplayedCharges(Spools.REPLAYED_CHARGES.on(storage, slot)))
            .toList();
  }

  /** Follows the time of an entry. */
  public void advance(boolean disksFull) {
    minted.advance(disksFull, held.needAllRecords());
    held.advance();
  }

  /** Ends an entry, which may have settled a generation. */
  public void dropForgotten() {
    own.dropForgotten();
    refundList.forgetThrough(site.generations.forgottenInEverySlot());
    site.chargeStreams.dropForgotten();
    for (int slot = 0; slot < replayedBySlot.size(); slot++) {
      replayedBySlot.get(slot).forgetThrough(site.generations.forgotten(slot));
    }
  }

  /** The largest of the ID's charges that replay at this site. */
  public @Nullable Charge find(RequestId id) {
    Charge record = recordOf(id);
    return record == null || record.isTombstone() ? null : record;
  }

  /** The same, or the ID's tombstone. */
  public @Nullable Charge recordOf(RequestId id) {
    return id.minted() ? minted.find(id) : own.find(id.key());
  }

  /** Why the time in a minted ID rules out its first use, or null if nothing does. */
  public @Nullable Answer objectionTo(RequestId id) {
    return minted.objectionTo(id);
  }

  /** Stores a tombstone for an ID that has no record. It is kept for as long as a charge. */
  public void cancel(Request.Cancel request) {
    if (request.id().minted()) {
      held.tellHold(request.account(), request.id(), 0);
      minted.remember(request.id(), 0, site.self);
    } else {
      own.cancel(request.account(), request.id().key());
    }
  }

  /** The answer that an earlier yes under the request's ID gives it, or null if there was none. */
  public @Nullable Answer replay(Request.Redeem request) {
    if (request.isHold()) {
      return holds.replay(request);
    }
    Charge charge = find(request.id());
    return charge == null ? null : Answer.replay(charge, request.units());
  }

  /** The answer that the ID alone decides, or null if it is new. */
  public @Nullable Answer settled(Request.Redeem request) {
    if (!request.isHold()) {
      return settled(request.id(), request.units());
    }
    Answer replay = holds.replay(request);
    RequestId id = request.id().ofRedemption();
    Answer settled = replay != null ? replay : held.objectionToHold(id);
    return settled == null && site.upgrade.active() >= ProtocolVersion.SECOND && isCancelled(id)
        ? Answer.No.CANCELLED
        : settled;
  }

  private boolean isCancelled(RequestId id) {
    Charge record = recordOf(id);
    return record != null && record.isTombstone();
  }

  @Nullable Answer settled(RequestId id, long units) {
    return id.minted() ? minted.settled(id, units) : own.settled(id.key(), units);
  }

  /** Whether this site has taken back any of that charge of an own ID. */
  public boolean isVoided(Key id, Charge charge) {
    return own.isVoided(id, charge);
  }

  public boolean expired(RequestId id) {
    return minted.expired(id);
  }

  /**
   * Records that this site has paid for the request from its rights, or reserved them for it.
   *
   * @return the charge's position in the site's stream, or {@link Position#START} if it has none
   */
  public long charge(Request.Redeem request) {
    if (request.isHold()) {
      holds.open(request, held.track(request.id().ofRedemption()));
      return Position.START;
    }
    if (!request.id().minted()) {
      return own.charge(request);
    }
    minted.remember(request.id(), request.units(), site.self);
    return Position.START;
  }

  /**
   * The same for a plain redemption, unless anything is known of its ID or may be said against it.
   * The result is then {@link #NOT_CHARGED}, and nothing has changed.
   */
  public long chargeIfUnused(FlatRequests requests, int i, int slot, int accountRow) {
    if (!requests.isMinted(i)) {
      return own.chargeIfUnused(requests.id(i), slot, accountRow, requests.units(i));
    }
    var id = new RequestId(requests.id(i), requests.mintedFor(i), requests.mintedMillis(i));
    return minted.chargeIfUnused(id, requests.units(i)) ? Position.START : NOT_CHARGED;
  }

  /** Keeps a charge with which a steward has answered an ask, so that retries replay it here. */
  public void noteReplay(ChargeRecord charge) {
    own.noteReplay(charge);
    keep(charge);
  }

  /** Lists another site's charge, for the indexes to recover if that site is lost. */
  public void keep(ChargeRecord charge) {
    replayedBySlot
        .get(site.topology.slotOf(charge.account()))
        .add(charge, site.generations.current());
  }

  /** The same for a site that has been lost already. */
  public void inherit(int slot, Legacy legacy) {
    replayedBySlot.get(slot).inherit(legacy, site.generations.current());
  }

  public Coverage inherited(int slot) {
    return replayedBySlot.get(slot).inherited();
  }

  /** See {@link dev.escrow.ledger.dedup.IndexInput#replayedCharges}. */
  public IndexStorage.Page replayedCharges(int slot, Positions floors, long from, int records) {
    return replayedBySlot.get(slot).scan(floors, from, records);
  }

  /** Undoes one of this site's charges up to so many units in all. Repeating it changes nothing. */
  public VoidEffect applyVoid(Message.VoidCharge order) {
    return own.applyVoid(order);
  }

  /**
   * Keeps this site's charges of that charge's ID refundable for another period, and tells whether
   * it has any.
   */
  public boolean prolong(ChargeRecord duplicated) {
    return own.prolong(duplicated);
  }

  /**
   * Raises the refunds of this site's charges of an own ID, each up to its units. Repeating it
   * changes nothing.
   *
   * @param room the most rights that it may free
   */
  public RefundEffect refundOwn(Message.RefundCharge order, long room) {
    return own.refund(order, room);
  }

  /**
   * This site's charges that a refund in that generation applies to, if others may have no copy.
   */
  public List<ChargeRecord> unsettledChargesOf(Key account, Key id, long generation) {
    return own.unsettledChargesOf(account, id, generation);
  }

  /**
   * The same as {@link #refundOwn} for a minted ID that has been charged at least so many units.
   */
  public RefundEffect refundMinted(Key id, long totalUnits, long room) {
    return mintedRefunds.refund(id, totalUnits, room);
  }

  /** Who owes a refund of that total, as far as this site's charges of the own ID show. */
  public RefundParts partsOfRefund(Key account, Key id, long generation, long totalUnits) {
    return own.partsOfRefund(account, id, generation, totalUnits);
  }

  /** Who now owes what this site had refunded of a charge that has been voided. */
  public RefundParts partsAfterVoid(ChargeRecord charge) {
    return own.partsAfterVoid(charge);
  }

  @Override
  public RequestIdsState save() {
    var state = RequestIdsState.newBuilder();
    held.save(state);
    refundList.save(state);
    return state
        .setMinted(minted.save())
        .setOwn(own.save())
        .addAllReplayed(replayedBySlot.stream().map(ReplayedCharges::save).toList())
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    RequestIdsState state = RequestIdsState.parseFrom(saved);
    minted.load(state.getMinted());
    held.load(state);
    refundList.load(state);
    own.load(state.getOwn());
    for (int slot = 0; slot < state.getReplayedCount(); slot++) {
      replayedBySlot.get(slot).load(state.getReplayed(slot));
    }
  }
}
