package dev.escrow.ledger;

import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.TrueBooks.Fact;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.MessageCodec;
import dev.escrow.ledger.channel.Outbox;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.dedup.StreamBatch;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.HoldStatus;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.InsufficiencyProof;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Watches every entry of every ledger in an {@link OracleGame}, enters what really happened in the
 * {@link TrueBooks}, and holds each answer and the steward's ceiling against those.
 *
 * <p>It trusts no ledger's totals. It infers arriving rights from the change in what a site holds,
 * so an entry may have only one sender's frames.
 */
final class Oracle {
  private static final long PERIOD_MILLIS = 1000 * Topology.DEFAULT_RETENTION_SECONDS;

  private static final boolean TRACES = Boolean.getBoolean("trace");

  /** A site with no grants of its own, for which the ceiling leaves out every bound grant. */
  private static final int BYSTANDER = Topology.MAX_SITES - 1;

  private final class Call {
    final int site;
    final Request request;
    final int steward;
    final long acknowledgedBefore = acknowledged;
    final int chargesBefore = books.facts.size();
    final Map<Key, Long> refundsBefore = billing.acknowledgedTotals();
    final long closingsBefore = holds.closings();
    final int fencedBefore = fenced;
    final boolean wasFrozen;
    int granter = Topology.NOBODY;
    boolean isSold;

    /** The least that was available at any one moment of the call, if every open grant is spent. */
    long leastAvailable = Long.MAX_VALUE;

    boolean metAPartition;

    /** Whether a steward at another site has sent it a refusal of its own. */
    boolean isRefusedBySteward;

    /** Whether the entry that ended it said yes to its retry, which keeps a bound ask's promise. */
    boolean isServedByRetry;

    /**
     * For a hold that has taken a grant: where its confirmation ends in the lane to the granter.
     */
    long confirmedAt;

    @Nullable Answer answer;

    /** The charges with which its steward and its twins' sites have answered it. */
    final Set<ChargeRecord> replays = new HashSet<>();

    Call(int site, Request request) {
      this.site = site;
      this.request = request;
      steward = sites.ledger(site).topology().stewardOf(account);
      billing.onCall(site, request);
      cancels.onCall(site, request);
      wasFrozen = billing.isFrozen(site);
    }

    Key id() {
      return requireNonNull(request.id()).key();
    }
  }

  /** A figure that is right only if enough of these grants are spent in the end. */
  private record Debt(String problem, long units, List<Call> grants, boolean outlivesSteward) {}

  final TrueBooks books = new TrueBooks();
  final TrueHolds holds = new TrueHolds(this::count);
  final TrueBilling billing = new TrueBilling(this::count);

  /** The sites that any site has fenced, a bit each. */
  int fenced;

  /** Set whenever a refusal rests on a grant that is on its way. */
  boolean aGrantWasCopied;

  private final TrueCancels cancels;
  private final TrueCopies trueCopies;
  private final Sites sites;
  private final Key account;
  private final FaultyIndexes indexes;
  private final Map<String, Integer> counts;
  private final List<Map<Long, Call>> open = new ArrayList<>();
  private final List<Debt> debts = new ArrayList<>();
  private final List<Call> grantedHolds = new ArrayList<>();
  private final Map<Key, Long> soldMillis = new HashMap<>();

  /** By site, the charges that precede its present state by some chain of frames. */
  private final List<BitSet> pasts = new ArrayList<>();

  private long acknowledged;

  Oracle(Sites sites, Key account, FaultyIndexes indexes, Map<String, Integer> counts) {
    this.sites = sites;
    this.account = account;
    this.indexes = indexes;
    this.counts = counts;
    trueCopies = new TrueCopies(sites, account);
    cancels = new TrueCancels(this::count, this::isFenced, () -> sites.wallMillis);
    for (int site = 0; site < TrueBooks.SITES; site++) {
      open.add(new LinkedHashMap<>());
      pasts.add(new BitSet());
      sites.observers.put(site, new Watcher(site));
    }
  }

  static void check(boolean holds, String problem) {
    if (!holds) {
      throw new AssertionError(problem);
    }
  }

  void count(String event) {
    counts.merge(event, 1, Integer::sum);
  }

  boolean isFenced(int site) {
    return (fenced >> site & 1) != 0;
  }

  long balanceWithout(int lost) {
    return books.balance(lost, indexes.copiesWithout(lost));
  }

  /** The balance at the members, less what is in their holds. */
  long available() {
    return balanceWithout(fenced) - holds.reservedAt(~fenced);
  }

  private final class Watcher implements Observer {
    private final int site;
    private final long[] skimmed = new long[TrueBooks.SITES];
    private final List<Call> answered = new ArrayList<>();
    private final List<Key> announced = new ArrayList<>();

    /** They are entered after their entry's charges, which they may be for. */
    private final List<Runnable> refunds = new ArrayList<>();

    private final Set<Key> saidYesTo = new HashSet<>();
    private @Nullable Entry entry;
    private long position;

    /** What the site would hold if this entry had brought it no rights. */
    private long expected;

    Watcher(int site) {
      this.site = site;
    }

    private Ledger ledger() {
      return sites.ledger(site);
    }

    @Override
    public void applying(long number, Entry next) {
      entry = next;
      long ticket = ledger().nextTicket();
      for (Request request : next.requests()) {
        open.get(site).put(ticket++, new Call(site, request));
      }
    }

    @Override
    public void answered(long ticket, Answer answer) {
      Call call = requireNonNull(open.get(site).remove(ticket));
      call.answer = answer;
      answered.add(call);
    }

    @Override
    public void toppedUp(Key purchaseId) {
      announced.add(purchaseId);
    }

    @Override
    public void transferred(int to, Key ofAccount, long units) {
      expected -= units;
      books.received[site][to] -= units;
    }

    @Override
    public void returned(ChargeRecord charge, long units) {
      expected += units;
      books.factOf(charge).returned += units;
      count(books.factOf(charge).isRefunded ? "refunded duplicates voided" : "duplicates returned");
    }

    @Override
    public void refundOrdered(long ticket) {
      billing.onOrdered((Request.Refund) requireNonNull(open.get(site).get(ticket)).request);
    }

    @Override
    public void refunded(Key id, long chargePosition, long units) {
      refunds.add(() -> enterRefund(id, chargePosition, units));
    }

    private void enterRefund(Key id, long chargePosition, long units) {
      expected += units;
      books.freed[site] += units;
      billing.onFreed(id, units);
      if (chargePosition == Position.START) {
        books.freedOfMinted[site] += units;
        trueCopies.onMintedRefund(id, billing.freedOf(id), site, books.freedOfMinted[site]);
        return;
      }
      Fact fact =
          books.facts.stream()
              .filter(
                  each -> each.charge.payer() == site && each.charge.position() == chargePosition)
              .findAny()
              .orElseThrow();
      fact.returned += units;
      fact.isRefunded = true;
      check(fact.paid() >= 0, "overspent: a site has given back more than it paid");
    }

    @Override
    public void holdClosed(Key ofAccount, Key hold, HoldStatus status) {
      long spent = holds.onClosed(site, hold, status, ledger().nowMillis());
      expected -= spent;
      books.minted[site] += spent;
      if (spent > 0) {
        billing.onMintedCharge(RequestId.holdKeyOf(hold), spent);
        cancels.onCharge(site, RequestId.holdKeyOf(hold));
      }
    }

    @Override
    public void applied() {
      if (TRACES) {
        print(requireNonNull(entry));
      }
      for (Frame frame : requireNonNull(entry).frames()) {
        pasts.get(site).or(pasts.get(frame.from()));
      }
      enterCharges();
      refunds.forEach(Runnable::run);
      refunds.clear();
      answered.forEach(this::noteRetry);
      answered.forEach(this::enterSpending);
      answered.forEach(this::enterReplay);
      announced.forEach(this::enterSale);
      announced.clear();
      enterGain(requireNonNull(entry), ledger().held(account) - expected);
      expected = ledger().held(account);
      noteGrants();

      books.checkNotOverspent(sites.heldEverywhere(account), billing);
      // An entry may answer a hold's retries ahead of the attempt that makes it.
      answered.stream()
          .sorted(Comparator.comparing(Oracle::meetsAnEarlierYes))
          .forEach(this::judgeAsHold);
      holds.checkSite(
          site,
          ledger().reserved(account),
          ledger().parts.unheardCloses::has,
          ledger().nowMillis());
      noteWhatIsAvailable(answered);
      answered.forEach(Oracle.this::judge);
      answered.clear();
      checkCeiling(site);
    }

    private void noteRetry(Call call) {
      call.isServedByRetry =
          call.request instanceof Request.Redeem first
              && answered.stream()
                  .anyMatch(
                      other ->
                          isFreshYes(other)
                              && other.request instanceof Request.Redeem retry
                              && retry.id().equals(first.id())
                              && retry.units() == first.units());
    }

    private void judgeAsHold(Call call) {
      Answer answer = requireNonNull(call.answer);
      if (call.request instanceof Request.Redeem hold && hold.isHold()) {
        holds.judge(site, hold, answer, ledger().nowMillis());
      } else if (call.request instanceof Request.HoldCall about && !ledger().stopped()) {
        boolean isOwnCapture =
            about.action() == Request.HoldCall.Action.CAPTURE && !about.redemption().minted();
        holds.judge(site, about, answer, isOwnCapture, ledger().nowMillis());
        check(
            !isOwnCapture
                || !isFreshYes(call)
                || books.hasCharge(about.redemption().key(), about.amount()),
            "overspent: a capture has no charge");
      }
    }

    private void print(Entry applied) {
      List<Object> events = new ArrayList<>(applied.requests());
      for (Frame frame : applied.frames().stream().limit(1).toList()) {
        events.add("from " + frame.from() + " at " + frame.first());
        frame.records().forEach(record -> MessageCodec.skim(record, events::add));
      }
      events.addAll(applied.indexReports());
      answered.forEach(call -> events.add(call.answer + " to " + call.request));
      if (!events.isEmpty()) {
        System.out.printf(
            "site %d holds %d under %s after %s%n",
            site, ledger().held(account), ledger().topology().roster(), events);
      }
    }

    private void enterCharges() {
      int slot = sites.topology.slotOf(account);
      while (position < ledger().indexInput().ownStreams().end(slot)) {
        StreamBatch batch = ledger().indexInput().ownStreams().read(slot, position, 100);
        for (ChargeRecord charge : batch.records()) {
          expected -= charge.units();
          cancels.onCharge(site, charge.id());
          count(books.isReuse(charge) ? "IDs used again" : "charges");
          check(
              pasts.get(site).stream()
                  .allMatch(
                      past -> ChargeRecord.ORDER.compare(books.facts.get(past).charge, charge) < 0),
              "a charge is ordered before one that preceded it");
          pasts.get(site).set(books.facts.size());
          books.add(new Fact(charge, sites.wallMillis, isFenced(site)));
        }
        position = batch.through();
      }
    }

    /** A grant comes from its steward, even if another site has brought its copy. */
    private void enterSpending(Call call) {
      if (call.request instanceof Request.Redeem redeem && isFreshYes(call)) {
        if (redeem.id().minted() && !redeem.isHold()) {
          expected -= redeem.units();
          books.minted[site] += redeem.units();
          billing.onMintedCharge(call.id(), redeem.units());
          cancels.onCharge(site, call.id());
        }
        if (call.granter != Topology.NOBODY) {
          expected += redeem.units();
          books.received[site][call.granter] += redeem.units();
          if (redeem.isHold() && call.granter != site) {
            call.confirmedAt = ledger().streams().outbox(call.granter, Lane.URGENT).end();
            grantedHolds.add(call);
          }
        }
      }
    }

    @Override
    public void kept(ChargeRecord charge) {
      indexes.noteReplay(site, charge);
    }

    /** A site's first yes for a steward's replay binds the members, even if no index has a copy. */
    private void enterReplay(Call call) {
      ChargeRecord charge = call.replays.size() == 1 ? call.replays.iterator().next() : null;
      if (charge != null
          && new Yes(charge.units(), charge.payer(), true).equals(call.answer)
          && !saidYesTo.contains(call.id())) {
        indexes.noteReplay(site, charge);
        count("replays of other sites' charges");
      }
      if (call.request instanceof Request.Redeem && call.answer instanceof Yes) {
        saidYesTo.add(call.id());
      }
    }

    /** A sale may be announced again, but brings rights only once. */
    private void enterSale(Key id) {
      List<Call> calls =
          Stream.concat(answered.stream(), open.get(site).values().stream())
              .filter(call -> call.request instanceof Request.Purchase && call.id().equals(id))
              .toList();
      if (calls.isEmpty() || calls.stream().anyMatch(call -> call.isSold)) {
        return;
      }
      long units = ((Request.Purchase) calls.getFirst().request).units();
      if (ledger().held(account) - expected >= units) {
        Long last = soldMillis.put(id, sites.wallMillis);
        check(
            last == null || sites.wallMillis - last >= PERIOD_MILLIS,
            "overspent: a purchase was credited twice");
        calls.forEach(call -> call.isSold = true);
        books.sold[site] += units;
        trueCopies.onSale(id, site, books.sold[site]);
        expected += units;
      }
    }

    private void enterGain(Entry applied, long units) {
      if (units != 0) {
        check(units > 0, "books: rights have vanished");
        check(!applied.frames().isEmpty(), "overspent: rights have come from nowhere");
        books.received[site][applied.frames().getFirst().from()] += units;
      }
    }

    private void noteGrants() {
      for (int to = 0; to < sites.count(); to++) {
        Outbox outbox = ledger().streams().outbox(to, Lane.URGENT);
        long first = Math.max(skimmed[to], outbox.start());
        if (first < outbox.end()) {
          for (byte[] record : outbox.frame(first, Integer.MAX_VALUE).records()) {
            int receiver = to;
            MessageCodec.skim(record, message -> noteGrant(message, receiver));
          }
        }
        skimmed[to] = outbox.end();
      }
    }

    private void noteGrant(Message message, int to) {
      Map<Long, Call> calls = open.get(to);
      if (message instanceof Message.Grant grant && calls.containsKey(grant.ticket())) {
        requireNonNull(calls.get(grant.ticket())).granter = site;
      } else if (message instanceof Message.Replay replay
          && replay.asker() == to
          && calls.containsKey(replay.ticket())) {
        requireNonNull(calls.get(replay.ticket())).replays.add(replay.charge());
      } else if (message instanceof Message.Refuse refusal && calls.containsKey(refusal.ticket())) {
        requireNonNull(calls.get(refusal.ticket())).isRefusedBySteward = true;
      } else if (message instanceof Message.GrantCopy) {
        count("copies of grants");
        aGrantWasCopied = true;
      }
    }
  }

  private static boolean meetsAnEarlierYes(Call call) {
    return call.answer instanceof Yes yes ? yes.replayed() : call.answer == No.ID_REUSED;
  }

  private static boolean isFreshYes(Call call) {
    return call.answer instanceof Yes yes && !yes.replayed();
  }

  /**
   * A hold counts only until its site stops hiding its close, since any caller may then see that.
   */
  private void noteWhatIsAvailable(List<Call> justAnswered) {
    if (holds.isEmpty()) {
      return;
    }
    long granted =
        grants().stream().mapToLong(call -> ((Request.Redeem) call.request).units()).sum();
    long available =
        balanceWithout(fenced)
            - books.creditedInAll()
            - holds.setAsideSince(holds.closings(), ~fenced)
            - granted;
    boolean isPartitioned =
        IntStream.range(0, sites.count())
            .anyMatch(site -> !isFenced(site) && (sites.ledger(site).view().cut() & ~fenced) != 0);
    Stream.concat(open.stream().flatMap(calls -> calls.values().stream()), justAnswered.stream())
        .forEach(
            call -> {
              call.leastAvailable =
                  Math.min(call.leastAvailable, available + call.acknowledgedBefore);
              call.metAPartition |= isPartitioned || fenced != call.fencedBefore;
            });
  }

  private void judge(Call call) {
    boolean isPromised = !isFenced(call.site) && !isFenced(call.steward);
    Answer answer = requireNonNull(call.answer);
    if (call.request instanceof Request.Redeem redeem) {
      billing.judge(call.site, redeem, answer, call.wasFrozen);
    }
    cancels.judge(call.site, call.request, answer);
    trueCopies.judge(call.site, call.request, answer);
    switch (call.request) {
      case Request.Purchase purchase when isFreshYes(call) -> acknowledged += purchase.units();
      case Request.Redeem redeem when call.answer instanceof Yes yes ->
          check(
              redeem.hasOneSite() || books.hasCharge(call.id(), yes.site(), redeem.units()),
              "overspent: a yes has no charge");
      case Request.Redeem redeem when isPromised && call.answer == No.INSUFFICIENT ->
          checkRefusal(call, redeem.units());
      case Request.Refund refund -> acknowledged += billing.judge(refund, answer);
      case Request.Freeze freeze -> billing.judge(freeze, answer);
      case Request.Lookup _ when isPromised && call.answer == No.NOT_CHARGED ->
          check(!wasCharged(call), "wrong lookup: the ID was charged");
      default -> {}
    }
  }

  /**
   * A purchase or a refund that had no yes when the call began, or a hold that closed since, may
   * count as later than the refusal.
   */
  private void checkRefusal(Call call, long units) {
    count(fenced == 0 ? "refusals before any fence" : "refusals after a fence");
    if (call.steward != call.site && !call.isRefusedBySteward) {
      // It is judged as of its own sending, like any other.
      count(holds.reservedAt(~fenced) > 0 ? "refusals repeated amid holds" : "refusals repeated");
    }
    check(!wasCharged(call), "wrong refusal: the ID was charged");
    check(
        holds.isEmpty() || call.metAPartition || call.leastAvailable < units,
        "wrong refusal: enough was available at every moment");
    long balance =
        balanceWithout(fenced)
            - (books.creditedInAll() - call.acknowledgedBefore)
            - holds.setAsideSince(call.closingsBefore, ~fenced)
            - holds.freedSince(call.closingsBefore, fenced & ~call.fencedBefore);
    if (fenced == 0 && sites.ledger(call.site).site.generations.current() < ChargeRecord.WINDOW) {
      balance += books.unpaidOf(call.refundsBefore);
    }
    if (holds.reservedAt(~fenced) > 0 && balanceWithout(fenced) >= units) {
      count("refusals because of holds");
    }
    if (balance >= units) {
      List<Call> rivals = grants().stream().filter(rival -> !rival.id().equals(call.id())).toList();
      owe(new Debt("wrong refusal: the balance was enough", balance - units + 1, rivals, true));
    }
  }

  private boolean wasCharged(Call call) {
    Set<ChargeRecord> copies = indexes.copiesWithout(fenced);
    return books.facts.subList(0, call.chargesBefore).stream()
        .anyMatch(
            fact ->
                fact.charge.id().equals(call.id())
                    && sites.wallMillis - fact.millis < PERIOD_MILLIS
                    && !fact.afterFence
                    && fact.isKnown(fenced, copies));
  }

  /**
   * The ceiling misses nothing but the sales, refunds and closed holds that a barrier would bring.
   */
  private void checkCeiling(int site) {
    Ledger ledger = sites.ledger(site);
    Topology topology = ledger.topology();
    if (topology.stewardOf(account) != site
        || isFenced(site)
        || !ledger.site.reconfiguration.isComplete(topology.slotOf(account))) {
      return;
    }
    Book book = ledger.parts.books.read(account);
    Roster roster = topology.roster();
    long balance = balanceWithout(roster.fenced());
    long remainder = books.netFrom(roster.fenced());
    for (int member = 0; member < roster.size(); member++) {
      if (roster.has(member)) {
        balance -= books.sold[member] - book.totals(member).sold();
        balance -= book.declared(member);
        balance -= unreportedRefunds(member, book.totals(member));
        remainder += book.totals(member).unspent();
      }
    }
    check(book.remainder() == remainder, "books: a transfer from a fenced site is miscounted");
    long ceiling =
        new InsufficiencyProof(ledger.site, book, ledger.parts.claims.grants).ceilingFor(BYSTANDER);
    if (ceiling < balance) {
      Stream<Call> unconfirmed =
          grantedHolds.stream()
              .filter(
                  hold ->
                      hold.granter == site
                          && ledger.streams().cursor(hold.site, Lane.URGENT) < hold.confirmedAt);
      List<Call> counted = Stream.concat(grants().stream(), unconfirmed).toList();
      owe(new Debt("wrong refusal: the ceiling is too low", balance - ceiling, counted, false));
    }
  }

  /**
   * Totals do not tell a refund from the void that followed it, so this is the lower of two bounds.
   */
  private long unreportedRefunds(int site, Totals known) {
    long back =
        books.freedOfMinted[site]
            + books.facts.stream()
                .filter(fact -> fact.charge.payer() == site)
                .mapToLong(fact -> fact.returned)
                .sum();
    return Math.min(books.freed[site], back - known.returned()) - known.refunded();
  }

  private void owe(Debt debt) {
    debts.add(debt);
    if (debt.grants.isEmpty()) {
      throw new AssertionError(debt.problem);
    }
    if (TRACES) {
      System.out.printf("site's figure rests on %d units of open grants%n", debt.units);
    }
  }

  private List<Call> grants() {
    return open.stream()
        .flatMap(calls -> calls.values().stream())
        .filter(call -> call.granter != Topology.NOBODY)
        .toList();
  }

  /** Every call at a member has its answer, and every grant that a refusal counted was spent. */
  void checkAtRest() {
    for (int site = 0; site < sites.count(); site++) {
      check(isFenced(site) || open.get(site).isEmpty(), "stall: a call has no answer");
    }
    for (Debt debt : debts) {
      Map<Key, Long> spent = new HashMap<>();
      for (Call grant : debt.grants) {
        if (isFreshYes(grant)
            || grant.isServedByRetry
            || isFenced(grant.site)
            || (!debt.outlivesSteward && isFenced(grant.granter))) {
          spent.merge(grant.id(), ((Request.Redeem) grant.request).units(), Math::max);
        }
      }
      check(spent.values().stream().reduce(0L, Long::sum) >= debt.units, debt.problem);
    }
  }
}
