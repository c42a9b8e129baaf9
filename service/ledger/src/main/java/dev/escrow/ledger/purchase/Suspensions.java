package dev.escrow.ledger.purchase;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.ids.PurchaseIds;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.SuspensionsState;
import dev.escrow.ledger.proto.SuspensionsState.Suspension;
import dev.escrow.ledger.state.Component;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two stewards of one slot from both crediting a purchase under a caller's own ID.
 *
 * <p>Only the holder of the slot's {@link Message.Token} decides such purchases. A steward that
 * gives a slot up sends the token behind its purchases' IDs. Earlier holders' IDs take other lanes,
 * so the new steward also waits until every member has adopted the move. A steward without the
 * token has its accounts <em>suspended</em>: they take no own ID that it does not know.
 *
 * <p>A token is lost with its site, and so perhaps are some IDs. An operator then compares the
 * payments with what the heir knows, <em>blocks</em> the IDs that the lost site may have credited,
 * and <em>reopens</em> the accounts, which makes a new token. A suspension also ends after the
 * retention period of purchases, since the lost site's IDs then no longer count as retries. Blocks
 * are not passed on to the next heir, which suspends the accounts afresh.
 */
public final class Suspensions implements Component {
  private final LedgerContext site;
  private final PurchaseIds ids;

  /** The slots whose tokens are here. */
  private int tokens;

  /** The moved slots for which some purchases' IDs may still be on their way here. */
  private int awaitingIds;

  /** When this site became the steward of each slot whose token it lacks. */
  private final Map<Integer, Long> sinceMillis = new TreeMap<>();

  public Suspensions(LedgerContext site, PurchaseIds ids) {
    this.site = site;
    this.ids = ids;
    int foundedSlot = site.topology.stewards().indexOf(site.self);
    tokens = foundedSlot < 0 ? 0 : 1 << foundedSlot;
  }

  @Override
  public void onReconfigured(Topology before) {
    awaitingIds |= site.topology.slotsChangedSince(before) & site.topology.movedSlots();
    int lacking = site.topology.slotsOf(site.self) & ~tokens;
    sinceMillis.keySet().removeIf(slot -> (lacking >> slot & 1) == 0);
    for (int rest = lacking; rest != 0; rest &= rest - 1) {
      sinceMillis.putIfAbsent(Integer.numberOfTrailingZeros(rest), site.nowMillis);
    }
  }

  public boolean holdsToken(int slot) {
    return (tokens >> slot & 1) != 0;
  }

  /** Every member's bulk lane has shown the present moves. */
  public void onMovesAdopted() {
    awaitingIds = 0;
  }

  /** Whether this site may credit the slot's purchases under own IDs. */
  public boolean isOpen(int slot) {
    return holdsToken(slot) && !awaitsIds(slot) && site.topology.stewardOfSlot(slot) == site.self;
  }

  private boolean awaitsIds(int slot) {
    return (awaitingIds >> slot & 1) != 0;
  }

  /** Whether any ID is blocked here. No other site knows of that. */
  public boolean hasBlocks() {
    return ids.hasBlocks();
  }

  public void takeToken(int slot) {
    tokens |= 1 << slot;
    sinceMillis.remove(slot);
  }

  /** Sends other stewards their tokens. Every ID that this site owes must have been sent. */
  public void passOnTokens() {
    for (int rest = tokens & ~site.topology.slotsOf(site.self); rest != 0; rest &= rest - 1) {
      int slot = Integer.numberOfTrailingZeros(rest);
      tokens &= ~(1 << slot);
      site.streams.send(site.topology.stewardOfSlot(slot), Lane.BULK, new Message.Token(slot));
    }
  }

  /** Ends the suspensions that have lasted for the retention period. */
  public void endExpired() {
    if (sinceMillis.isEmpty()) {
      return;
    }
    long periodSeconds = IdKind.PURCHASE.retentionSeconds(site.wallClock.retentionSeconds());
    Map.copyOf(sinceMillis)
        .forEach(
            (slot, millis) -> {
              if ((site.nowMillis - millis) / 1000 > periodSeconds) {
                takeToken(slot);
              }
            });
  }

  /** The first stewards, by which operators know the slots, of those that are suspended here. */
  public List<Integer> suspended() {
    return sinceMillis.keySet().stream()
        .filter(slot -> !awaitsIds(slot))
        .map(site.topology.stewards()::get)
        .toList();
  }

  /** Why a purchase that this site has no record of must not be credited, or null if it may be. */
  @Nullable No objectionTo(Key account, RequestId id) {
    if (id.minted()) {
      return null;
    }
    int slot = site.topology.slotOf(account);
    boolean hasChangedHands =
        site.topology.configuration().versionOf(slot) != 0
            || site.topology.roster().isFenced(site.topology.firstStewardOf(account));
    if (hasChangedHands && ids.isBlocked(id)) {
      return No.BLOCKED;
    }
    if (isOpen(slot)) {
      return null;
    }
    return sinceMillis.containsKey(slot) && !awaitsIds(slot) ? No.SUSPENDED : No.UNDECIDED;
  }

  /**
   * Tells whether the purchase is credited, blocked or unknown, after blocking it if asked to.
   *
   * @param knowsLostSales false while a member may have yet to pass the purchase on
   */
  public Answer reconcile(Request.Reconcile order, boolean knowsLostSales) {
    Charge credit = ids.find(order.id());
    if (credit != null) {
      return Answer.replay(credit, credit.units());
    }
    if (ids.isBlocked(order.id())) {
      return No.BLOCKED;
    }
    boolean suspended = !isOpen(site.topology.slotOf(order.account()));
    if (suspended && !knowsLostSales) {
      return No.UNDECIDED;
    }
    if (!order.block()) {
      return No.NOT_CHARGED;
    }
    if (!suspended) {
      return No.NOT_SUSPENDED;
    }
    ids.block(order.id());
    return No.BLOCKED;
  }

  /**
   * Unless a slot moves, a site inherits it at most once, so an order that is late or repeated
   * cannot end a later suspension.
   */
  public Answer reopen(int firstSteward) {
    int slot = site.topology.stewards().indexOf(firstSteward);
    if (slot < 0 || site.topology.stewardOfSlot(slot) != site.self) {
      return No.NOT_SUSPENDED;
    }
    if (awaitsIds(slot)) {
      return No.UNDECIDED;
    }
    boolean wasOpen = holdsToken(slot);
    takeToken(slot);
    return new Answer.Yes(0, site.self, wasOpen);
  }

  @Override
  public SuspensionsState save() {
    var state = SuspensionsState.newBuilder().setTokens(tokens).setAwaitingIds(awaitingIds);
    sinceMillis.forEach(
        (slot, millis) ->
            state.addSuspensions(Suspension.newBuilder().setSlot(slot).setSinceMillis(millis)));
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    SuspensionsState state = SuspensionsState.parseFrom(saved);
    tokens = state.getTokens();
    awaitingIds = state.getAwaitingIds();
    for (Suspension each : state.getSuspensionsList()) {
      sinceMillis.put(each.getSlot(), each.getSinceMillis());
    }
  }
}
