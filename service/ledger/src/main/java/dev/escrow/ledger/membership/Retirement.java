package dev.escrow.ledger.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.channel.Outbox;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.RetirementState;
import dev.escrow.ledger.state.Component;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Takes this site out of the cluster with nothing written off.
 *
 * <p>A retiring site takes no new redemption, hold or minted purchase. It moves its slots away, and
 * hands back all rights that it has or gains. It stays a member until its holds have closed and its
 * IDs have expired, so captures, replays, voids and refunds need no other site to stand in for it.
 *
 * <p>It leaves by fencing itself. So whatever might still reach it is written off as after any
 * fence, and no rights are made or miscounted. See journal/moving-and-retiring.md.
 */
public final class Retirement implements Component {
  // The rows that are visited in one lap of the links, and in one that found a queue.
  private static final int BATCH = 4_000;
  private static final int QUEUED_BATCH = 250;

  /**
   * A row that is added after the walk needs no visit, since {@link #flush} hands back its gains.
   */
  private static final int EVERY_ROW = Integer.MAX_VALUE;

  /** What a site is waiting for. */
  public enum Stage {
    NOT_RETIRING,
    MOVING_SLOTS,
    RETURNING_RIGHTS,
    AWAITING_HOLDS,
    AWAITING_EXPIRY,
    /** Its feed is final, but an archiver has yet to acknowledge all of it. */
    AWAITING_ARCHIVERS,
    /** Its feed is final and archived, and it may leave. */
    CLOSED,
    LEFT
  }

  private final LedgerContext site;
  private final Moves moves;
  private final Holdings holdings;
  private final BooleanSupplier mayYetCharge;

  /** By member and lane, how many records must be confirmed before no rights are on their way. */
  private final long[] awaitedRecords = new long[Topology.MAX_SITES * Lane.ALL.size()];

  private int visitedRows;

  /** No later generation has a charge by this site, or a duplicate of one. */
  private long lastBusyGeneration;

  private boolean hasLeft;

  /** Whether this entry has sent what must outlive the site. */
  private boolean hasSent;

  /**
   * @param mayYetCharge whether a hold is open or an attempt is parked
   */
  public Retirement(
      LedgerContext site, Moves moves, Holdings holdings, BooleanSupplier mayYetCharge) {
    this.site = site;
    this.moves = moves;
    this.holdings = holdings;
    this.mayYetCharge = mayYetCharge;
  }

  /** Decides an operator's order to begin. */
  public Answer begin() {
    Answer answer = rehearseBeginning();
    if (answer instanceof Answer.Yes yes && !yes.replayed()) {
      moves.membership().adopt(site.topology.configuration().retiring(site.self));
    }
    return answer;
  }

  /** What that order would be told. */
  public Answer rehearseBeginning() {
    if (isRetiring()) {
      return new Answer.Yes(0, site.self, true);
    }
    Configuration next = site.topology.configuration().retiring(site.self);
    No objection = next.retiring() == 0 ? No.LAST_SITE : moves.objection();
    return objection != null ? objection : new Answer.Yes(0, site.self, false);
  }

  /** Decides an operator's order to leave. The members learn of it from the next lane headers. */
  public Answer leave() {
    Answer answer = rehearseLeaving();
    if (answer instanceof Answer.Yes yes && !yes.replayed()) {
      hasLeft = true;
      site.sendToAll(site.others(), new Message.Trace());
    }
    return answer;
  }

  /** What that order would be told. */
  public Answer rehearseLeaving() {
    if (stage() != Stage.CLOSED) {
      return hasLeft ? new Answer.Yes(0, site.self, true) : No.NOT_CLOSED;
    }
    No objection = moves.objection();
    return objection != null ? objection : new Answer.Yes(0, site.self, false);
  }

  /** From then on the ledger takes no request and no frame. */
  public boolean hasLeft() {
    return hasLeft;
  }

  private boolean isRetiring() {
    return site.topology.isRetiring(site.self);
  }

  /** Whether this site is retiring, and has no charge that can still be voided or refunded. */
  public boolean hasOutlivedItsIds() {
    return isRetiring() && site.generations.forgottenInEverySlot() >= lastBusyGeneration;
  }

  /** One of this site's charges must stay refundable until that generation is forgotten. */
  public void stayThrough(long generation) {
    if (isRetiring() && !hasOutlivedItsIds()) {
      lastBusyGeneration = Math.max(lastBusyGeneration, generation);
    }
  }

  public Stage stage() {
    if (hasLeft || !isRetiring()) {
      return hasLeft ? Stage.LEFT : Stage.NOT_RETIRING;
    }
    if (isMovingSlots()) {
      return Stage.MOVING_SLOTS;
    }
    if (visitedRows < holdings.table.size()) {
      return Stage.RETURNING_RIGHTS;
    }
    if (mayYetCharge.getAsBoolean()) {
      return Stage.AWAITING_HOLDS;
    }
    if (lanes().anyMatch(lane -> outbox(lane).start() < awaitedRecords[lane])) {
      return Stage.RETURNING_RIGHTS;
    }
    if (!hasOutlivedItsIds()) {
      return Stage.AWAITING_EXPIRY;
    }
    return owesItsFeedsEnd() || site.feed.archivers.leastAcknowledged() < site.feed.lastSeq()
        ? Stage.AWAITING_ARCHIVERS
        : Stage.CLOSED;
  }

  /** Once this site has left, only the others can tell an archiver that it has missed nothing. */
  private boolean owesItsFeedsEnd() {
    return !site.feed.archivers.areUnknown()
        && !site.feed.archivers.knowsEnd(site.self, site.feed.lastSeq());
  }

  private boolean isMovingSlots() {
    return site.topology.isSteward(site.self)
        || !site.reconfiguration.isComplete()
        || !moves.handover().isDone();
  }

  @Override
  public void onReconfigured(Topology before) {
    if (isRetiring() && !before.isRetiring(site.self)) {
      visitedRows = 0;
      lastBusyGeneration = site.generations.current();
    }
  }

  /** Does an entry's share of the work. A fence may bring this site a slot, which it moves on. */
  public void advance() {
    if (!isRetiring() || hasLeft) {
      return;
    }
    if (site.topology.isSteward(site.self) && moves.objection() == null) {
      moves.moveAll(this::successorFor);
    }
    if (site.congestion.lapIsOver() && visitedRows < holdings.table.size()) {
      int batch = site.congestion.queued() ? QUEUED_BATCH : BATCH;
      for (int end = Math.min(holdings.table.size(), visitedRows + batch); visitedRows < end; ) {
        holdings.handBack(holdings.table.key(visitedRows++));
        hasSent = true;
      }
    }
    if (visitedRows == holdings.table.size() && site.upgrade.active() >= ProtocolVersion.SECOND) {
      visitedRows = EVERY_ROW;
    }
    if (owesItsFeedsEnd() && stage() == Stage.AWAITING_ARCHIVERS) {
      site.feed.archivers.learnEnd(site.self, site.feed.lastSeq());
      hasSent = true;
    }
  }

  private int successorFor(int slot) {
    return site.topology
        .configuration()
        .ranking(slot)
        .filter(member -> !site.topology.isRetiring(member))
        .findFirst()
        .orElseThrow();
  }

  /** Hands back the rights that have come since the last call. */
  public void flush() {
    if (holdings.handBackGains()) {
      hasSent = true;
    }
  }

  /**
   * Follows the sealing of an entry's records.
   *
   * @param mightHaveCharged whether a hold was open or an attempt was parked as the entry began
   */
  public void endEntry(boolean mightHaveCharged) {
    if (isRetiring() && mightHaveCharged) {
      lastBusyGeneration = site.generations.current();
    }
    if (isRetiring() && (hasSent || mightHaveCharged || isMovingSlots())) {
      lanes().forEach(lane -> awaitedRecords[lane] = outbox(lane).end());
    }
    hasSent = false;
  }

  private IntStream lanes() {
    return IntStream.range(0, awaitedRecords.length)
        .filter(lane -> (site.others() >> (lane / Lane.ALL.size()) & 1) != 0);
  }

  private Outbox outbox(int lane) {
    return site.streams.outbox(lane / Lane.ALL.size(), Lane.ALL.get(lane % Lane.ALL.size()));
  }

  @Override
  public boolean wantsTicks() {
    return isRetiring()
        && (site.topology.isSteward(site.self) || visitedRows < holdings.table.size());
  }

  @Override
  public RetirementState save() {
    return RetirementState.newBuilder()
        .setVisitedRows(visitedRows)
        .setLastBusyGeneration(lastBusyGeneration)
        .addAllAwaitedRecords(Arrays.stream(awaitedRecords).boxed().toList())
        .setHasLeft(hasLeft)
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = RetirementState.parseFrom(saved);
    visitedRows = state.getVisitedRows();
    lastBusyGeneration = state.getLastBusyGeneration();
    Arrays.setAll(awaitedRecords, state::getAwaitedRecords);
    hasLeft = state.getHasLeft();
  }
}
