package dev.escrow.ledger.read;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Quota;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.IndexReport.AskMatch;
import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.holder.Staleness;
import dev.escrow.ledger.ids.RequestIds;
import dev.escrow.ledger.membership.Handover;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Keep;
import dev.escrow.ledger.model.Message.Kept;
import dev.escrow.ledger.model.Message.LostIds;
import dev.escrow.ledger.model.Message.Poll;
import dev.escrow.ledger.model.Message.Polled;
import dev.escrow.ledger.model.Message.Polled.Cost;
import dev.escrow.ledger.model.Message.RefundPoll;
import dev.escrow.ledger.model.Message.Voided;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.RefundPart;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.proto.ReadsState;
import dev.escrow.ledger.read.RecentVoids.Tally;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Books;
import dev.escrow.ledger.steward.Claims;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Balances and lookups. A steward hears of spending late, so it first polls every site: its answer
 * then reflects every yes that was given before the read began. A read is in no hurry, so it sits
 * out a silence, and does without a site only once that is cut off.
 *
 * <p>A balance then waits until the duplicates among those yeses have been found and voided.
 *
 * <p>An own ID costs the largest amount that any site has charged it. So a lookup needs every
 * member's reply. It needs the duplicate index for the charges of fenced sites. And it shows a
 * charge only once that would outlive its payer: if no copy is known, it takes the charge's record
 * from the index, and has a second site keep it.
 */
public final class Reads implements Component {
  private static final int MAX_OPEN = 100_000;

  /**
   * An index that takes longer after the last reply is behind a backlog. A balance then says how
   * many units are unchecked, and a lookup is undecided.
   */
  private static final long INDEX_WAIT_MILLIS = 1_000;

  /**
   * A lookup's ask stays open until the watermarks pass it, and they advance only with a report
   * that has room for the matches of all open asks. So further lookups wait their turn.
   */
  private static final int MAX_ASKS = IndexReport.MAX_MATCHES / 2;

  /**
   * An entry, or a leader's tick, tallies no further balance once it has walked so many duplicates.
   * After a heal a thousand balances may each have seen a hundred thousand.
   */
  private static final long MATCHES_PER_ENTRY = 16_384;

  /** Takes the charges of the ID that a refund names. */
  public interface RefundTaker {
    void onFound(long ticket, Request.Refund request, Cost largest, List<Cost> all);
  }

  private record AskPlace(int slot, long position) {}

  private final LedgerContext site;
  private final Holdings holdings;
  private final Books books;
  private final Claims claims;
  private final RequestIds ids;
  private final Handover handover;
  private final Staleness staleness;
  private final Quota quota = Quota.forReads();

  /** By number. */
  private final Map<Long, Read> open = new LinkedHashMap<>();

  /** Those of them that have all their replies, and wait for the index. */
  private final Map<Long, Read> replied = new TreeMap<>();

  private final Map<AskPlace, Read> byAsk = new HashMap<>();
  private final Map<Key, RecentVoids> recentVoids = new LinkedHashMap<>();
  private long lastNumber;

  /** This lasts only until the end of an entry. */
  private long walkedMatches;

  // A fenced site may have charged IDs that replay until this generation, and that callers may
  // count on until this time.
  private long lostIdsEndGeneration;
  private long lostIdsEndMillis;

  /** A new site hears of earlier fences before it knows the generation, so it dates them again. */
  private boolean hasRedatedLostIds;

  public Reads(
      LedgerContext site,
      Holdings holdings,
      Books books,
      Claims claims,
      RequestIds ids,
      Handover handover,
      Staleness staleness) {
    this.site = site;
    this.holdings = holdings;
    this.books = books;
    this.claims = claims;
    this.ids = ids;
    this.handover = handover;
    this.staleness = staleness;
  }

  /** The rights that this site can spend: its holding, and the pool if it is the steward. */
  public long heldHere(Key account) {
    return holdings.held(account) + books.read(account).pool();
  }

  /** All of the rights at this site, those in holds included. */
  public long rightsHere(Key account) {
    return heldHere(account) + holdings.reserved(account);
  }

  /** A balance for when the steward is out of reach: only what this site can vouch for. */
  public Answer partialBalance(Key account) {
    List<Long> held =
        new ArrayList<>(Collections.nCopies(site.topology.size(), Answer.Balance.UNKNOWN));
    held.set(site.self, rightsHere(account));
    return new Answer.Balance(0, held, false);
  }

  public void poll(long ticket, Request request) {
    if (open.size() >= MAX_OPEN || !quota.hasRoomFor(request.account())) {
      site.answer(ticket, No.OVERLOADED);
    } else {
      begin(ticket, request);
    }
  }

  private void begin(long ticket, Request request) {
    var read = new Read(++lastNumber, ticket, request, site.uncutSites(), !site.partitioned());
    read.agedMillis = request.ageMillis() > 0 ? site.nowMillis : 0;
    Key id = request.id() == null ? null : request.id().key();
    if (id != null && site.upgrade.active() >= ProtocolVersion.SECOND) {
      ids.refundRecords
          .get(id)
          .largestFarBefore(site.generations.current())
          .ifPresent(read::onLinked);
    }
    add(read);
    boolean isForRefund =
        request instanceof Request.Refund && site.upgrade.active() >= ProtocolVersion.FOURTH;
    var poll = new Poll(request.account(), read.number, id);
    site.sendToAll(read.awaitedSites, isForRefund ? new RefundPoll(poll) : poll);
  }

  private void add(Read read) {
    open.put(read.number, read);
    quota.take(read.request.account());
    if (read.request instanceof Request.Balance) {
      recentVoids.computeIfAbsent(read.request.account(), _ -> new RecentVoids()).begin(read);
    }
    if (read.ask != Position.START) {
      byAsk.put(new AskPlace(slotOf(read), read.ask), read);
    }
  }

  private void remove(Read read) {
    open.remove(read.number);
    replied.remove(read.number);
    quota.release(read.request.account());
    if (read.request instanceof Request.Balance && recentVoidsOf(read).end(read)) {
      recentVoids.remove(read.request.account());
    }
    closeAsk(read);
  }

  private void openAsk(Read read, Key id) {
    if (read.ask == Position.START
        && (byAsk.size() < MAX_ASKS || site.upgrade.active() < ProtocolVersion.SECOND)) {
      read.ask = claims.openAsks.open(slotOf(read), id);
      byAsk.put(new AskPlace(slotOf(read), read.ask), read);
    }
  }

  private void closeAsk(Read read) {
    if (read.ask != Position.START) {
      byAsk.remove(new AskPlace(slotOf(read), read.ask));
      claims.openAsks.close(slotOf(read), read.ask);
      read.ask = Position.START;
    }
  }

  private int slotOf(Read read) {
    return site.topology.slotOf(read.request.account());
  }

  private RecentVoids recentVoidsOf(Read read) {
    return requireNonNull(recentVoids.get(read.request.account()));
  }

  /** Every open read starts again, so that it asks the present members. */
  @Override
  public void onReconfigured(Topology before) {
    staleness.onReconfigured(before);
    if ((before.roster().members() & site.topology.configuration().lost()) != 0) {
      dateLostIds();
      lostIdsEndMillis = site.nowMillis + 1000 * (site.wallClock.retentionSeconds() + 1);
    } else if (lostIdsEndMillis != 0 && site.upgrade.active() >= ProtocolVersion.SECOND) {
      var news =
          new LostIds(
              site.topology.configuration().lost(), Math.max(0, lostIdsEndMillis - site.nowMillis));
      site.sendToAll(site.others() & ~before.roster().members(), news);
    }
    for (Read read : List.copyOf(open.values())) {
      remove(read);
      if (site.topology.stewardOfSlot(slotOf(read)) == site.self) {
        begin(read.ticket, read.requestAt(site.nowMillis));
      } else {
        site.answer(read.ticket, No.UNDECIDED);
      }
    }
  }

  /** A new site takes each fence for a fresh one, until a member tells it otherwise. */
  public void onLostIds(LostIds news) {
    if (news.lost() == site.topology.configuration().lost()) {
      lostIdsEndMillis = Math.min(lostIdsEndMillis, site.nowMillis + news.leftMillis());
    }
  }

  private void dateLostIds() {
    // The lost site may have been a generation ahead of this one.
    lostIdsEndGeneration = site.generations.current() + 1 + ChargeRecord.WINDOW + 1;
  }

  private void redateLostIdsOnceJoined() {
    if (lostIdsEndGeneration != 0
        && !hasRedatedLostIds
        && site.self >= site.topology.founders()
        && site.reconfiguration.isActive()
        && site.upgrade.active() >= ProtocolVersion.SECOND) {
      hasRedatedLostIds = true;
      dateLostIds();
    }
  }

  /** The account's open balances may have polled a payer before it applied a promised refund. */
  public void onPromiseKept(Key account) {
    RecentVoids recent = recentVoids.get(account);
    for (long number : recent == null ? List.<Long>of() : recent.reads()) {
      Read read = requireNonNull(open.get(number));
      remove(read);
      begin(read.ticket, read.request);
    }
  }

  public void onPoll(int from, Poll poll, boolean undecided) {
    Key account = poll.account();
    if (poll.id() == null) {
      holdings.reportPolled(account);
    }
    site.send(
        from,
        new Polled(
            poll.number(),
            holdings.totals(account),
            holdings.held(account) + holdings.reserved(account),
            holdings.reserved(account),
            undecided,
            poll.id() == null ? Cost.NONE : costHere(account, poll.id()),
            holdings.gifts.of(account, site.topology.size())));
  }

  private Cost costHere(Key account, Key id) {
    Charge charge = ids.find(RequestId.own(id));
    if (charge != null && charge.site() == site.self && site.requiresWitnesses()) {
      site.chargeStreams.markAwaited(site.topology.slotOf(account), charge.position());
    }
    return charge == null
        ? Cost.NONE
        : new Cost(charge.units(), charge.site(), charge.generation(), ids.isVoided(id, charge));
  }

  public void onPolled(int from, Polled polled) {
    Read read = open.get(polled.number());
    if (read != null) {
      read.replies.put(from, new Read.Reply(++lastNumber, polled));
      read.lastReplyMillis = site.nowMillis;
      stopAwaiting(read, 1 << from);
      if (from == site.self && polled.charged().units() > 0 && needsACopy(read, polled.charged())) {
        // The trip to the heir must overlap the poll, or a far caller's time would run out.
        openAsk(read, requireNonNull(read.request.id()).key());
      }
    }
  }

  public void viewChanged() {
    for (Read read : List.copyOf(open.values())) {
      if ((read.awaitedSites & site.view.cut()) != 0) {
        read.reachesAll = false;
        stopAwaiting(read, site.view.cut());
      }
    }
  }

  private void stopAwaiting(Read read, int sites) {
    read.awaitedSites &= ~sites;
    if (read.awaitedSites == 0) {
      replied.put(read.number, read);
    }
  }

  public void onMatch(Match match) {
    RecentVoids recent = recentVoids.get(match.later().account());
    if (recent != null) {
      recent.onMatch(++lastNumber, match);
    }
  }

  public void onVoided(int payer, Voided reply) {
    RecentVoids recent = recentVoids.get(reply.account());
    if (recent != null && (reply.units() > 0 || reply.reclassifies())) {
      recent.onVoided(++lastNumber, payer, reply);
    }
  }

  public void onAskMatch(int slot, AskMatch match) {
    Read read = byAsk.get(new AskPlace(slot, match.ask()));
    if (read == null) {
      return;
    }
    ChargeRecord charge = match.charge();
    if (charge.units() > read.indexedUnits() && guardsCharges(read, charge.payer())) {
      int keeper = site.topology.firstReaderOf(slot, charge.payer());
      site.sendToAll(keeper, new Keep(read.number, charge));
    }
    read.onIndexed(charge, site.topology.roster());
    if (read.awaitedSites != 0) {
      closeAsk(read);
    }
  }

  public void onKeep(int steward, Keep order) {
    ChargeRecord charge = order.charge();
    int slot = site.topology.slotOf(charge.account());
    if (!site.comparisons.hasStored(slot, charge.payer(), charge.position())) {
      ids.keep(charge);
      site.observer.kept(charge);
    }
    if (order.number() != Keep.NO_REPLY) {
      site.send(steward, new Kept(order.number(), charge.units()));
    }
  }

  public void onKept(Kept reply) {
    Read read = open.get(reply.number());
    if (read != null) {
      read.keptUnits = Math.max(read.keptUnits, reply.units());
    }
  }

  public void beginEntry() {
    walkedMatches = 0;
  }

  /** Answers the reads that have nothing left to wait for. It comes at the end of an entry. */
  public void flush(RefundTaker refunds) {
    redateLostIdsOnceJoined();
    if (replied.isEmpty()) {
      return;
    }
    for (Read read : List.copyOf(replied.values())) {
      boolean mayWait = site.nowMillis - read.lastReplyMillis < INDEX_WAIT_MILLIS;
      RequestId id = read.request.id();
      Answer answer = id != null ? lookUp(read, id.key(), mayWait) : balance(read, mayWait);
      if (answer != null) {
        remove(read);
        conclude(read, answer, refunds);
      }
    }
  }

  private void conclude(Read read, Answer answer, RefundTaker refunds) {
    Request request = read.requestAt(site.nowMillis);
    if (answer == No.NOT_CHARGED) {
      staleness.noteChargedNowhere(request.account(), requireNonNull(request.id()).key());
    }
    if (!(request instanceof Request.Refund refund && answer instanceof Answer.Yes)) {
      site.answer(read.ticket, answer);
    } else if (staleness.isStaleAfterPoll(refund)) {
      site.answer(read.ticket, No.STALE);
    } else {
      Roster roster = site.topology.roster();
      refunds.onFound(read.ticket, refund, read.largestCharge(roster), read.charges(roster));
    }
  }

  private @Nullable Answer lookUp(Read read, Key id, boolean mayWait) {
    if (!read.reachesAll) {
      return No.UNDECIDED;
    }
    if (site.generations.current() < lostIdsEndGeneration && !searchIndex(read, id)) {
      return mayWait ? null : No.UNDECIDED;
    }
    if (read.request instanceof Request.Refund refund
        && site.upgrade.active() >= ProtocolVersion.SECOND
        && read.largestCharge(site.topology.roster()).units() < refund.totalUnits()) {
      searchEarlierRefunds(read, refund);
    }
    Cost largest = read.largestCharge(site.topology.roster());
    if (largest.units() > 0 && needsACopy(read, largest)) {
      seekRecord(read, id, largest);
      return mayWait ? null : No.UNDECIDED;
    }
    if (largest.units() > 0) {
      return new Answer.Yes(largest.units(), largest.site(), true);
    }
    boolean mayBeLost = site.nowMillis < lostIdsEndMillis;
    // A site that has yet to join is not polled, and may hold an attempt that it charges later.
    boolean missesASite = site.listings.expectsANewSite();
    return mayBeLost || missesASite || read.mayYetBeCharged() ? No.UNDECIDED : No.NOT_CHARGED;
  }

  /** A refund can outlive its charge, if the payer is lost before its stream has been copied. */
  private void searchEarlierRefunds(Read read, Request.Refund refund) {
    long oldest = site.generations.current() - ChargeRecord.WINDOW;
    for (RefundPart part : ids.refundRecords.get(refund.id().key()).all()) {
      if (site.topology.roster().isFenced(part.payer())
          && part.generation() >= oldest
          && part.upTo() >= refund.totalUnits()) {
        read.onRecorded(part, site.topology.roster());
      }
    }
  }

  /** Asks the index once it has every fenced site's charges, and tells whether it has answered. */
  private boolean searchIndex(Read read, Key id) {
    int slot = slotOf(read);
    if (!read.hasSearched && site.comparisons.isRecovered(slot)) {
      openAsk(read, id);
      read.hasSearched =
          read.ask != Position.START && site.comparisons.of(slot, id).asks() >= read.ask;
    }
    return read.hasSearched;
  }

  /**
   * Whether the ID would be new again if the charge's payer were lost now, for all that is known.
   */
  private boolean needsACopy(Read read, Cost charge) {
    return guardsCharges(read, charge.site())
        && !site.generations.isImported(charge.generation())
        && charge.generation() >= site.generations.current() - ChargeRecord.WINDOW
        && !read.isKeptElsewhere(charge)
        && (charge.site() == site.self
            || !site.comparisons.hasStored(slotOf(read), charge.site(), read.boundOf(charge)));
  }

  /** A refund waits for no copy, since its payer sends one ahead of its reply. */
  private boolean guardsCharges(Read read, int payer) {
    return read.request instanceof Request.Lookup
        && site.witnessesNeeded() > 0
        && site.topology.roster().has(payer);
  }

  /**
   * An index repeats its match for as long as the ask is open. So if it has found a smaller charge,
   * it is asked again only once it has this one too.
   */
  private void seekRecord(Read read, Key id, Cost charge) {
    boolean isIndexed =
        site.comparisons.of(slotOf(read), id).of(charge.site()) >= read.boundOf(charge);
    if (read.indexedUnits() == 0 || (read.indexedUnits() < charge.units() && isIndexed)) {
      openAsk(read, id);
    } else {
      closeAsk(read);
    }
  }

  private @Nullable Answer balance(Read read, boolean mayWait) {
    Book book = books.read(read.request.account());
    if (books.doubts.cover(book.account)) {
      return No.UNDECIDED;
    }
    boolean knowsFencedSites = knowsFencedSites(read);
    if (read.reachesAll && !knowsFencedSites && mayWait) {
      return null; // A member may yet pass on a lost site's sale.
    }
    if (!read.reachesAll || !knowsFencedSites) {
      long here = rightsHere(book.account);
      return new Answer.Balance(book.purchased(), read.heldAsReported(book, here), false);
    }
    long unsettled = unsettledUnits(read, book);
    RecentVoids recent = recentVoidsOf(read);
    long matches = recent.matchesSince(read);
    if (matches > 0
        && walkedMatches >= MATCHES_PER_ENTRY
        && site.upgrade.active() >= ProtocolVersion.FOURTH) {
      return mayWait ? null : totals(read, book, unsettled, recent.bound(read));
    }
    if (mayWait && (unsettled > 0 || recent.isAnyDue(read, books.voids))) {
      return null;
    }
    walkedMatches += matches;
    Tally tally = recent.tally(read, books.voids);
    if (unsettled + tally.due() == 0 && tally.reclassifies()) {
      // The replies do not show whether they include the refunds that such a void has met.
      remove(read);
      begin(read.ticket, read.request);
      return null;
    }
    return totals(read, book, unsettled, tally);
  }

  /**
   * The totals of the balances that wait only for their duplicates, by ticket. It changes nothing,
   * so a leader may give them to callers whose time is nearly up.
   */
  public Map<Long, Answer> uncheckedBalances(Set<Long> tickets) {
    Map<Long, Answer> balances = new LinkedHashMap<>();
    long walked = 0;
    for (Read read : replied.values()) {
      if (tickets.contains(read.ticket)
          && read.request instanceof Request.Balance
          && read.reachesAll
          && knowsFencedSites(read)
          && !books.doubts.cover(read.request.account())) {
        Book book = books.read(read.request.account());
        RecentVoids recent = recentVoidsOf(read);
        Tally tally =
            walked < MATCHES_PER_ENTRY ? recent.tally(read, books.voids) : recent.bound(read);
        walked += recent.matchesSince(read);
        long unsettled = unsettledUnits(read, book);
        if (unsettled + tally.due() > 0) {
          balances.put(read.ticket, totals(read, book, unsettled, tally));
        }
      }
    }
    return balances;
  }

  private boolean knowsFencedSites(Read read) {
    return handover.isReceived(slotOf(read))
        && (site.topology.roster().fenced() == 0 || site.reconfiguration.isComplete(slotOf(read)));
  }

  private Answer totals(Read read, Book book, long unsettled, Tally tally) {
    long unchecked = unsettled + tally.due();
    long remaining = read.remainder(book) + tally.returned();
    long laterRefunds = read.riseSincePoll(book, Totals::refunded);
    return new Answer.Balance(
        book.purchased() - laterRefunds,
        read.allot(book, remaining),
        unchecked == 0,
        unchecked,
        Math.min(read.reserved(), Math.max(0, remaining)),
        book.refunded() - laterRefunds,
        book.withdrawn() - read.riseSincePoll(book, Totals::withdrawn));
  }

  private long unsettledUnits(Read read, Book book) {
    return uncomparedUnits(read, book) + book.promised();
  }

  /** The spending in the read's replies that the index has yet to compare. */
  private long uncomparedUnits(Read read, Book book) {
    int slot = slotOf(read);
    long units = 0;
    for (var reply : read.replies.entrySet()) {
      int payer = reply.getKey();
      Totals totals = reply.getValue().polled().totals();
      if (totals.position() != Position.START && !site.comparisons.isRecovered(slot)) {
        units += totals.spent() - totals.returned();
      } else if (!site.comparisons.isChecked(slot, payer, totals.position())) {
        units += Math.max(0, totals.spent() - book.checkedSpent(payer));
      }
    }
    return units;
  }

  @Override
  public boolean wantsTicks() {
    return !replied.isEmpty();
  }

  @Override
  public ReadsState save() {
    var state =
        ReadsState.newBuilder()
            .setLastNumber(lastNumber)
            .setLostIdsEndGeneration(lostIdsEndGeneration)
            .setHasRedatedLostIds(hasRedatedLostIds)
            .setLostIdsEndMillis(lostIdsEndMillis);
    open.values().forEach(read -> state.addReads(read.save()));
    recentVoids.forEach((account, recent) -> state.addRecentVoids(recent.save(account)));
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = ReadsState.parseFrom(saved);
    lastNumber = state.getLastNumber();
    lostIdsEndGeneration = state.getLostIdsEndGeneration();
    lostIdsEndMillis = state.getLostIdsEndMillis();
    hasRedatedLostIds = state.getHasRedatedLostIds();
    for (ReadsState.RecentVoids each : state.getRecentVoidsList()) {
      recentVoids.computeIfAbsent(Key.of(each.getAccount()), _ -> new RecentVoids()).load(each);
    }
    for (ReadsState.Read each : state.getReadsList()) {
      Read read = Read.load(each);
      add(read);
      stopAwaiting(read, 0);
    }
  }
}
