package dev.escrow.ledger.billing;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Quota;
import dev.escrow.ledger.ids.RequestIds;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.ChargeRefunded;
import dev.escrow.ledger.model.Message.Polled.Cost;
import dev.escrow.ledger.model.Message.RefundCharge;
import dev.escrow.ledger.model.Message.RefundOwed;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.RefundPart;
import dev.escrow.ledger.model.RefundParts;
import dev.escrow.ledger.model.Request.Refund;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.RefundsState;
import dev.escrow.ledger.purchase.Headroom;
import dev.escrow.ledger.read.Reads;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.steward.Books;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides the refunds that callers ask this site for.
 *
 * <p>A refund begins with a charge that covers it. A minted ID's is at its own site. If this site
 * knows of none for an own ID, the call goes to the steward, which looks the ID up. Any site may
 * have a duplicate of that charge, and which of them stands may not be known yet. So every member
 * is told to refund its own, and the call waits for those in reach. See journal/refunds.md.
 *
 * <p>A yes must outlive this site, so it needs the replies of as many other sites as a purchase
 * does. A site that reaches too few begins no refund.
 */
public final class Refunds implements Component {
  public final RefundPromises promises;

  private final LedgerContext site;
  private final RequestIds ids;
  private final Books books;
  private final Reads reads;
  private final RefundPayer payer;
  private final RefundDebts debts;
  private final Headroom headroom;
  private final Quota quota = Quota.forRefunds();

  /** By ticket, with the oldest first. */
  private final Map<Long, RefundCall> open = new LinkedHashMap<>();

  /** By account, the totals of those calls, which its record may not show yet. */
  private final Map<Key, Long> openUnits = new HashMap<>();

  /**
   * At a site that has joined a migrated cluster, the last generation in which a charge can
   * continue a chain whose record it was never sent, or 0 until that is known.
   */
  private long unlistedChainsEnd;

  public Refunds(
      LedgerContext site,
      RequestIds ids,
      Books books,
      Reads reads,
      RefundPayer payer,
      RefundDebts debts,
      RefundPromises promises,
      Headroom headroom) {
    this.site = site;
    this.ids = ids;
    this.books = books;
    this.reads = reads;
    this.payer = payer;
    this.debts = debts;
    this.headroom = headroom;
    this.promises = promises;
  }

  /**
   * @param found the answer to a lookup of the ID
   */
  public void refundMinted(long ticket, Refund request, Answer found) {
    int told = site.requiresWitnesses() ? site.uncutSites() : 1 << site.self;
    if (!(found instanceof Answer.Yes charge)) {
      site.answer(ticket, found);
    } else if (begin(ticket, request, charge.units(), RefundParts.NONE, RefundParts.NONE, told)) {
      payer.refundMinted(ticket, request);
    }
  }

  /**
   * A fenced payer cannot say that its charge was a duplicate. So while every member is in reach,
   * the steward looks for their charges before any of the refund is written off.
   */
  public void refundOwn(long ticket, Refund request) {
    Charge known = ids.find(request.id());
    if (known != null
        && known.units() >= request.totalUnits()
        && !mayDuplicateAnImport(known.generation())
        && (site.topology.roster().has(known.site()) || site.partitioned())) {
      var charge = new Cost(known.units(), known.site(), known.generation(), /* voided= */ false);
      onFound(ticket, request, charge, List.of(charge));
    } else if (site.partitioned()) {
      site.answer(ticket, No.UNDECIDED);
    } else if (site.topology.stewardOf(request.account()) == site.self) {
      reads.poll(ticket, request);
    } else {
      site.answer(ticket, No.FOR_THE_STEWARD);
    }
  }

  /** No site refunds a charge from before a migration, so only a lookup can tell that one will. */
  private boolean mayDuplicateAnImport(long generation) {
    return site.generations.sharesImport()
        && generation <= ChargeRecord.WINDOW
        && !site.generations.isImported(generation);
  }

  /**
   * Goes on with an own ID's refund.
   *
   * @param charge one that covers the refund, or else the ID's largest
   * @param found all of the ID's charges that were found
   */
  public void onFound(long ticket, Refund request, Cost charge, List<Cost> found) {
    if (site.generations.isImported(charge.generation())
        || (mayDuplicateAnImport(charge.generation())
            && found.stream().anyMatch(each -> site.generations.isImported(each.generation())))) {
      // The earlier release let several sites record a charge for one shared grant.
      site.answer(ticket, No.NOT_REFUNDABLE);
      return;
    }
    int members = site.topology.roster().members();
    RefundParts parts = expectedParts(request, charge.generation(), found);
    boolean isBinding = mayBind(request.account(), request.id().key(), request.totalUnits());
    if (isInDoubt(isBinding, parts, ~site.uncutSites())
        || repliesMayHideAnImport(request, charge)) {
      site.answer(ticket, No.UNDECIDED);
    } else if (begin(ticket, request, charge.units(), parts, recorded(request, charge), members)) {
      site.observer.refundOrdered(ticket);
      order(requireNonNull(open.get(ticket)), charge.generation(), isBinding);
    }
  }

  /**
   * The members' replies need not show a chain of duplicates that leads to an imported charge,
   * since a link's payer may be absent. The ID's record shows it once the index has settled the
   * first link.
   */
  private boolean repliesMayHideAnImport(Refund request, Cost charge) {
    return guardsImports()
        && (debts.beginsAtAnImport(request.account(), request.id().key())
            || (importsAreUnsettled(request.account())
                && charge.generation() > ChargeRecord.WINDOW
                && site.topology.roster().fenced() != 0));
  }

  private boolean guardsImports() {
    return site.upgrade.active() >= ProtocolVersion.THIRD && site.generations.sharesImport();
  }

  /** Whether the index may yet find a duplicate of one of the account's imported charges. */
  private boolean importsAreUnsettled(Key account) {
    return guardsImports()
        && site.generations.settled(site.topology.slotOf(account)) < ChargeRecord.WINDOW;
  }

  /**
   * Whether the ID's use may have begun in the first window after a migration. Version 12 told only
   * its payer that an import had voided such a charge, so only that payer's reply shows it. The
   * record shows such a beginning once every charge that can duplicate it is settled.
   */
  private boolean mayHaveAnUntoldVoid(Key account, Key id) {
    return site.upgrade.active() >= ProtocolVersion.FOURTH
        && site.generations.sharesImport()
        && (site.generations.settled(site.topology.slotOf(account)) < 2 * ChargeRecord.WINDOW
            || !debts.inFirstWindow(account, id).all().isEmpty()
            || mayLackAChain(account));
  }

  /** Before version 14, such a use's record was not listed for the sites that join. */
  private boolean mayLackAChain(Key account) {
    return site.self >= site.topology.founders()
        && (unlistedChainsEnd == 0
            || site.generations.settled(site.topology.slotOf(account)) < unlistedChainsEnd);
  }

  private void dateUnlistedChains() {
    if (unlistedChainsEnd == 0
        && site.self >= site.topology.founders()
        && site.upgrade.active() >= ProtocolVersion.FOURTH
        && site.generations.sharesImport()
        && site.reconfiguration.isActive()) {
      // Another site may be a generation ahead of this one.
      unlistedChainsEnd = site.generations.current() + 1 + ChargeRecord.WINDOW;
    }
  }

  private void order(RefundCall call, long generation, boolean isBinding) {
    call.isBinding = isBinding;
    if (site.upgrade.active() >= ProtocolVersion.THIRD) {
      call.settled = site.generations.settled(site.topology.slotOf(call.account));
    }
    call.generation = site.requiresWitnesses() ? generation : RefundCall.NO_GENERATION;
    int members = site.topology.roster().members();
    RefundOwed owed = debts.state(call.account, call.id, call.parts());
    var order = new RefundCharge(owed, generation, call.totalUnits, call.ticket);
    payer.copiesFor(order).forEach(copy -> site.sendInBulk(payer.keepersOf(call.account), copy));
    site.sendInBulk(site.uncutSites(), RefundDebts.messageOf(order, isBinding));
    site.sendInBulk(
        members & ~site.uncutSites(), RefundDebts.messageOf(order.withoutReply(), isBinding));
  }

  /**
   * Room is set aside for the first refunds that each site orders, unless the account is large. No
   * order binds while its payer may turn out to have an imported charge.
   */
  private boolean mayBind(Key account, Key id, long totalUnits) {
    return site.requiresWitnesses()
        && !importsAreUnsettled(account)
        && !mayHaveAnUntoldVoid(account, id)
        && books.read(account).purchased() <= Units.FREE_SHARE
        && debts.recorded(account) + openUnits.getOrDefault(account, 0L) + totalUnits
            <= Units.BINDING_SHARE;
  }

  /**
   * Whether a yes needs the reply of a member among these sites. A known payer may have forgotten
   * its charge by the time that it hears of the refund. Any member may turn out to be the payer,
   * and may have no room unless the order is binding.
   */
  private boolean isInDoubt(boolean isBinding, RefundParts parts, int unheard) {
    int members = unheard & site.topology.roster().members();
    int fenced = site.topology.roster().fenced();
    return members != 0
        && site.upgrade.active() >= ProtocolVersion.SECOND
        && (parts.owedBy(members | fenced) > parts.owedBy(fenced) || !isBinding);
  }

  private RefundParts recorded(Refund request, Cost charge) {
    return site.upgrade.active() >= ProtocolVersion.SECOND
        ? ids.refundRecords.get(request.id().key()).ofUse(charge.generation())
        : RefundParts.NONE;
  }

  /** Another site's charge is taken to have stood, until its payer says otherwise. */
  private RefundParts expectedParts(Refund request, long generation, List<Cost> found) {
    long total = request.totalUnits();
    RefundParts parts = ids.partsOfRefund(request.account(), request.id().key(), generation, total);
    boolean oneHasStood =
        found.stream()
            .anyMatch(
                each -> !each.voided() && each.units() >= total && each.generation() == generation);
    for (Cost each : found) {
      if (!site.generations.isImported(each.generation()) && !(each.voided() && oneHasStood)) {
        parts =
            parts.with(
                new RefundPart(each.site(), each.generation(), 0, Math.min(total, each.units())));
      }
    }
    return parts.between(generation - ChargeRecord.WINDOW, generation + ChargeRecord.WINDOW);
  }

  /** Awaits those sites' replies, or else refuses the call and returns false. */
  private boolean begin(
      long ticket,
      Refund request,
      long chargedUnits,
      RefundParts parts,
      RefundParts recorded,
      int sites) {
    No objection =
        request.totalUnits() > chargedUnits ? No.EXCEEDS_CHARGE : objectionTo(request.account());
    if (objection != null) {
      site.answer(ticket, objection);
      return false;
    }
    var call =
        new RefundCall(
            ticket,
            request.account(),
            request.id().key(),
            request.id().minted() && site.requiresWitnesses(),
            request.totalUnits(),
            parts,
            recorded,
            site.nowMillis,
            sites);
    call.awaitOnly(site.uncutSites());
    add(call);
    return true;
  }

  private @Nullable No objectionTo(Key account) {
    // A huge purchase may yet be refused, so it must not make the account seem full.
    if (site.lacksWitnesses()
        || headroom.lacksItsBook(account)
        || headroom.pendingSales(account) > Units.FREE_SHARE) {
      return No.UNDECIDED;
    }
    if (site.disks != Entry.Disks.AMPLE) {
      return No.DISKS_FULL;
    }
    int steward = site.topology.stewardOf(account);
    return quota.hasRoomFor(account)
            && site.backpressure.admits(1 << steward, quota.isModest(account))
        ? null
        : No.OVERLOADED;
  }

  private void add(RefundCall call) {
    open.put(call.ticket, call);
    quota.take(call.account);
    openUnits.merge(call.account, Math.min(call.totalUnits, Units.BINDING_SHARE), Long::sum);
  }

  private void remove(RefundCall call) {
    open.remove(call.ticket);
    quota.release(call.account);
    openUnits.merge(call.account, -Math.min(call.totalUnits, Units.BINDING_SHARE), Long::sum);
    openUnits.remove(call.account, 0L);
  }

  public void onReply(int from, ChargeRefunded reply) {
    RefundCall call = open.get(reply.ticket());
    if (call != null) {
      call.onReply(from, reply);
      if (!reply.corrections().equals(RefundParts.NONE)) {
        debts.onReply(call.account, call.id, reply.corrections());
      }
      answerIfDue(call);
    }
  }

  public void beginEntry() {
    payer.endForMissingStewards();
    promises.advance();
    dateUnlistedChains();
    if (!open.isEmpty()) {
      open.values().stream()
          .takeWhile(call -> call.isOverdue(site.nowMillis))
          .toList()
          .forEach(this::answerIfDue);
    }
  }

  public void viewChanged() {
    for (RefundCall call : List.copyOf(open.values())) {
      call.awaitOnly(site.uncutSites());
      answerIfDue(call);
    }
  }

  @Override
  public void onReconfigured(Topology before) {
    viewChanged();
  }

  private void answerIfDue(RefundCall call) {
    boolean isInDoubt = isInDoubt(call.isBinding, call.parts(), call.unrepliedSites());
    Answer answer = call.answer(site, isInDoubt);
    if (answer == null) {
      return;
    }
    remove(call);
    if (answer instanceof Answer.Refunded && mayLeadToAnImport(call)) {
      answer = No.UNDECIDED;
    }
    if (answer instanceof Answer.Refunded yes) {
      if (yes.totalUnits() > call.totalUnits && call.generation != RefundCall.NO_GENERATION) {
        raise(call, yes.totalUnits());
        return;
      }
      if (!yes.complete()) {
        promises.add(call.account, yes.totalUnits(), call.unrepliedSites() & site.others());
      }
    }
    site.answer(call.ticket, answer);
  }

  /**
   * Whether the earliest charge that the replies show is, or may yet prove to be, the duplicate of
   * an imported one. Voids would then pass the refund on to a payer that refunds nothing. After the
   * first window no lookup finds that payer's charge, so only the index can tell.
   */
  private boolean mayLeadToAnImport(RefundCall call) {
    if (!guardsImports() || call.parts().all().isEmpty()) {
      return false;
    }
    RefundPart first = call.parts().earliest();
    return first.voided() > 0
        || site.generations.isImported(first.generation())
        || (mayDuplicateAnImport(first.generation())
            && first.generation() > call.settled
            && site.generations.current() > ChargeRecord.WINDOW);
  }

  /** A yes would state another call's higher total, which may have had no witnesses yet. */
  private void raise(RefundCall call, long total) {
    RefundCall raised = call.raisedTo(total, site.nowMillis, site.topology.roster().members());
    raised.awaitOnly(site.uncutSites());
    boolean isBinding = mayBind(call.account, call.id, total);
    add(raised);
    order(raised, call.generation, isBinding);
  }

  @Override
  public boolean wantsTicks() {
    return !open.isEmpty();
  }

  @Override
  public RefundsState save() {
    return RefundsState.newBuilder()
        .setUnlistedChainsEnd(unlistedChainsEnd)
        .addAllCalls(open.values().stream().map(RefundCall::save).toList())
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    RefundsState state = RefundsState.parseFrom(saved);
    unlistedChainsEnd = state.getUnlistedChainsEnd();
    state.getCallsList().forEach(each -> add(RefundCall.load(each)));
  }
}
