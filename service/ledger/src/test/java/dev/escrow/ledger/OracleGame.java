package dev.escrow.ledger;

import static dev.escrow.ledger.Oracle.check;
import static dev.escrow.ledger.TrueBooks.SITES;
import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.TrueBooks.Fact;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.feed.StoredEvent.LossTotals;
import dev.escrow.ledger.membership.Retirement;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.steward.Book;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One random history of an account on real ledgers, under the eyes of an {@link Oracle}. Callers
 * repeat a few IDs at all sites, for longer than the retention period. Links stall, sites are
 * suspended, join and are fenced, and a fenced site may run on. A closing audit follows.
 */
final class OracleGame {
  private static final String NAME = "acme";
  private static final long GENERATION_MILLIS = 1000 * Topology.DEFAULT_RETENTION_SECONDS / 16;

  /** A link has the two lanes, and after them the stream of charges. */
  private static final int CHANNELS = 3;

  private static final int CHARGES = 2;
  private static final int MOST_CHARGES = 60;

  /** What the game's callers ask for, besides purchases, redemptions and lookups. */
  enum Calls {
    REDEMPTIONS,
    HOLDS,
    BILLING,
    /** Those of {@link #BILLING} too. */
    CANCELS,
    /** Moves and retirements, and in some games those of {@link #BILLING}. */
    MOVES
  }

  /** Whether some callers retry before their verdicts have come. */
  boolean hasImpatientCallers;

  private final SplittableRandom random;
  private final Whimsy placement;
  private final Sites sites;
  private final Key account;
  private final FaultyIndexes indexes;
  private final Oracle oracle;
  private final HoldCallers holdCallers;
  private final BillingCallers billingCallers;
  private final boolean[] stalled = new boolean[SITES * SITES * CHANNELS];

  // The game's style.
  private final int ids;
  private final int amounts;
  private final int mostPurchased;
  private final int mostFences;
  private final boolean onlyChargesStall;
  private final boolean withHolds;
  private final boolean withBilling;
  private final boolean withCancels;
  private final boolean withMoves;

  /** The fenced sites that have stopped, a bit each. */
  private int destroyed;

  /** The sites that have left after retiring, a bit each. They count as fenced. */
  private int retired;

  private int mintedIds;

  OracleGame(long seed, Map<String, Integer> counts, Calls calls, boolean sliced) {
    this(seed, counts, calls, sliced, /* beginsAlone= */ false);
  }

  OracleGame(
      long seed, Map<String, Integer> counts, Calls calls, boolean sliced, boolean beginsAlone) {
    withCancels = calls == Calls.CANCELS;
    withBilling = calls == Calls.BILLING || withCancels || (calls == Calls.MOVES && seed % 3 != 0);
    withMoves = calls == Calls.MOVES;
    withHolds = calls == Calls.HOLDS || (withBilling && seed % 2 == 0);
    random = new SplittableRandom(seed);
    placement = new Whimsy(random);
    int founders = beginsAlone ? 1 : 2 + pick(4);
    List<Integer> stewards =
        beginsAlone ? List.of(0) : List.of(1, 0, 2).subList(0, 1 + pick(Math.min(3, founders)));
    sites = new Sites(founders, stewards, random.nextBoolean() ? 250 : 50, placement);
    account = new Key(random.nextLong(), random.nextLong());
    indexes = new FaultyIndexes(sites, sites.topology.slotOf(account), random, sliced);
    oracle = new Oracle(sites, account, indexes, counts);
    holdCallers = new HoldCallers(random, account, this::send);
    billingCallers = new BillingCallers(random, account, this::send);
    ids = 1 + pick(5);
    amounts = 1 + 3 * pick(2);
    mostPurchased = 6 + 20 * pick(2);
    mostFences = pick(4);
    onlyChargesStall = pick(3) == 0;
  }

  private int pick(int bound) {
    return random.nextInt(bound);
  }

  void play() {
    sites.meet();
    IntStream.range(0, sites.count()).forEach(site -> buy(site, mint(site), 1 + pick(12)));
    drain(/* withIndexes= */ true);

    int pace = 4 + pick(60);
    int indexPace = 2 + pick(12);
    int time = 1 + pick(21);
    int cuts = pick(5);
    int crashes = pick(3) * pick(4);
    if (pick(3) == 0) {
      IntStream.range(0, sites.count()).forEach(site -> indexes.limitRoom(site, 1 + pick(3)));
    }
    for (int turn = 40 + pick(260); turn > 0; turn--) {
      deliver(pick(pace));
      for (int steps = pick(indexPace); steps > 0; steps--) {
        stepIndex();
      }
      if (withHolds && pick(3) == 0) {
        holdCallers.followUp();
      }
      int site = pick(sites.count());
      if (withBilling && pick(2) == 0) {
        billingCallers.call(site, stewardAt(site), mint(site));
      }
      if (withCancels && pick(6) == 0) {
        billingCallers.cancel(site);
      }
      if (withMoves && pick(8) == 0) {
        rearrange(site);
      }
      if (hasImpatientCallers && pick(12) == 0 && runs(site)) {
        retryImpatiently(site);
      }
      int dice = pick(112);
      if (dice < time) {
        passTime(site);
      } else if (dice >= 22 && dice < 22 + cuts) {
        cut();
      } else if (dice >= (onlyChargesStall ? 29 : 27) && dice < 30) {
        heal(destroyed);
      } else if (dice >= 30 && dice < 106 && runs(site)) {
        act(site, dice);
      } else if (dice >= 106 && dice < 106 + crashes && indexes.crashSome(mostlySteward(site))) {
        oracle.count("index disks lost");
      }
    }
    audit();
  }

  private void act(int site, int dice) {
    List<Fact> facts = oracle.books.facts;
    if (dice < 35) {
      operate(site);
    } else if (dice < 36) {
      sites.reload(site);
    } else if (dice < 42) {
      buy(site, mint(site), 1 + pick(mostPurchased));
    } else if (dice < 45) {
      buy(stewardAt(site), Sites.own("order " + pick(4)), 5);
    } else if (dice < 49) {
      send(stewardAt(site), new Request.Lookup(account, Sites.own("job " + pick(ids))));
    } else if (dice < 53 && !facts.isEmpty() && isActive(site)) {
      indexes.standIn(site, facts.getLast().charge);
    } else if (dice < 58) {
      race();
    } else if (dice < 66) {
      redeem(site, mint(site), random.nextBoolean() ? 1 + pick(3) : nearBalance(pick(2)));
    } else if (facts.size() < MOST_CHARGES) {
      int id = pick(ids);
      long units = pick(8) == 0 ? nearBalance(pick(8) - 1) : 1 + (id + pick(amounts)) % 4;
      redeem(site, Sites.own("job " + id), units);
    }
  }

  /**
   * Several sites ask for the whole balance at once. The steward may be lost as it refuses the
   * loser.
   */
  private void race() {
    long units = nearBalance(0);
    for (int site = 0; site < sites.count(); site++) {
      if (random.nextBoolean()) {
        redeem(site, random.nextBoolean() ? mint(site) : Sites.own("job " + pick(ids)), units);
      }
    }
    oracle.aGrantWasCopied = false;
    for (int steps = pick(80); steps > 0 && !oracle.aGrantWasCopied; steps--) {
      deliver(1);
      if (withCancels && pick(20) == 0) {
        billingCallers.cancel(pick(sites.count()));
      }
    }
    if (oracle.aGrantWasCopied) {
      int steward = stewardAt(anyMember());
      IntStream.of(members()).filter(_ -> random.nextBoolean()).forEach(at -> fence(at, steward));
    }
  }

  /** Asks again and again for just too much, while other callers may make it enough. */
  private void retryImpatiently(int site) {
    if (pick(4) > 0) {
      heal(destroyed);
      drainAllSlots();
    }
    RequestId id = random.nextBoolean() ? mint(site) : Sites.own("job " + (5 + pick(20)));
    var request = new Request.Redeem(account, id, nearBalance(1));
    send(site, request);
    sites.elapse(350);
    for (int retries = 2 + pick(3); retries > 0; retries--) {
      send(site, request);
      for (int steps = pick(60); steps > 0; steps--) {
        deliver(1 + pick(4));
        stepIndex();
        if (pick(50) == 0) {
          interfere(id);
        } else if (pick(20) == 0) {
          sites.elapse(25);
        }
      }
      if (random.nextBoolean()) {
        heal(destroyed);
        drainAllSlots();
      }
      if (pick(3) == 0) {
        interfere(id);
      }
    }
  }

  private void interfere(RequestId retried) {
    int site = pick(sites.count());
    switch (pick(6)) {
      case 0 -> buy(site, mint(site), 1 + pick(3));
      case 1 -> {
        if (!retried.minted()) {
          send(site, new Request.Redeem(account, retried, 1));
        }
      }
      case 2 -> holdCallers.followUp();
      case 3 -> {
        if (withBilling) {
          billingCallers.call(site, stewardAt(site), mint(site));
        }
      }
      case 4 -> {
        if (runs(site)) {
          sites.reload(site);
        }
      }
      default -> cut();
    }
    deliver(pick(40));
  }

  private long nearBalance(int more) {
    return Math.max(1, oracle.available() + more);
  }

  private RequestId mint(int site) {
    return sites.minted("minted " + mintedIds++, site);
  }

  private void buy(int site, RequestId id, long units) {
    send(site, new Request.Purchase(account, NAME, id, units, site));
  }

  private void redeem(int site, RequestId id, long units) {
    billingCallers.noteJob(id);
    if (withHolds && pick(3) > 0) {
      holdCallers.hold(site, id, units);
    } else {
      send(site, new Request.Redeem(account, id, units));
    }
  }

  private void send(int site, Request request) {
    if (runs(site)) {
      sites.send(site, request);
    }
  }

  private void operate(int site) {
    if (pick(5) == 0 && sites.count() < SITES) {
      sites.join();
      indexes.addNewSites();
      oracle.count("joins");
    } else {
      fence(site, pick(3) == 0 ? stewardAt(site) : pick(sites.count()));
    }
  }

  private void rearrange(int site) {
    int dice = pick(16);
    if (dice < 12) {
      order(stewardAt(site), new Request.Move(pick(sites.count())), "moves");
    } else if (dice == 12) {
      order(mostlySteward(site), new Request.Retire(), "retirements");
    } else if (dice == 13) {
      heal(destroyed);
      drainAllSlots();
    } else if (runs(site) && sites.ledger(site).topology().isRetiring(site)) {
      leave(site);
    }
  }

  private boolean order(int site, Request order, String event) {
    boolean isTaken =
        runs(site) && sites.send(site, order).answer instanceof Yes yes && !yes.replayed();
    if (isTaken) {
      oracle.count(oracle.fenced == 0 ? event : event + " after a fence");
    }
    return isTaken;
  }

  /** The indexes of the other slots have nothing to compare, but must recover and settle. */
  private void drainAllSlots() {
    for (int round = 0; round < 3; round++) {
      drain(/* withIndexes= */ false);
      indexes.run(IntStream.of(members()).filter(this::isActive).toArray(), 0);
      for (int from : members()) {
        for (int to : members()) {
          sites.deliverCharges(from, to, Integer.MAX_VALUE);
        }
      }
    }
    drain(/* withIndexes= */ false);
  }

  private void leave(int site) {
    heal(destroyed);
    for (int generation = 0;
        generation < ChargeRecord.WINDOW + 4
            && sites.ledger(site).retirement() != Retirement.Stage.CLOSED;
        generation++) {
      sites.elapse(GENERATION_MILLIS);
      drainAllSlots();
    }
    if (!oracle.isFenced(site)
        && members().length > 1
        && order(site, new Request.Leave(), "departures")) {
      check(sites.ledger(site).held(account) == 0, "lost: a site has left with rights");
      retired |= 1 << site;
      oracle.fenced |= 1 << site;
    }
  }

  private void fence(int site, int other) {
    int fenced = oracle.fenced | 1 << other;
    if ((fenced >> site & 1) == 0
        && isActive(site)
        && sites.ledger(site).topology().roster().has(other)
        && Integer.bitCount(fenced & ~retired) <= mostFences) {
      oracle.fenced = fenced;
      destroyed |= pick(3) == 0 ? 0 : 1 << other;
      sites.see(site, 0, fenced);
      check(sites.send(site, new Request.Fence(other, true)).isYes(), "stall: a fence is refused");
    }
  }

  private void passTime(int site) {
    switch (pick(12)) {
      case 0 -> sites.elapse(random.nextLong(30 * GENERATION_MILLIS));
      case 1 -> sites.elapseUnevenly(site, random.nextLong(30 * GENERATION_MILLIS), 0);
      case 2 -> sites.elapseWithout(site, random.nextLong(3 * GENERATION_MILLIS));
      case 3 -> sites.wallMillis += random.nextLong(30 * GENERATION_MILLIS); // All are suspended.
      case 4, 5, 6 -> {
        for (int generations = 1 + pick(ChargeRecord.WINDOW + 2); generations > 0; generations--) {
          // The generations pass as fast as the ledger lets them.
          sites.elapse(
              Math.min(GENERATION_MILLIS, sites.ledger(site).site.generations.millisUntilReady()));
          deliver(Integer.MAX_VALUE);
        }
      }
      case 7, 8 -> sites.elapse(GENERATION_MILLIS);
      default -> sites.elapse(pick(400));
    }
  }

  /** A partition, a one-way cut, a backlog of charges or any links. Views may not show it. */
  private void cut() {
    int side = random.nextBoolean() ? 1 << pick(sites.count()) : pick(1 << sites.count());
    int kind = onlyChargesStall ? 2 : pick(4);
    for (int i = 0; i < stalled.length; i++) {
      int from = side >> (i / CHANNELS / SITES) & 1;
      int to = side >> (i / CHANNELS % SITES) & 1;
      stalled[i] |=
          switch (kind) {
            case 0 -> from != to;
            case 1 -> from > to;
            case 2 -> from > to && i % CHANNELS == CHARGES;
            default -> pick(8) == 0;
          };
    }
    for (int site = 0; kind == 0 && site < sites.count(); site++) {
      int across = ((side >> site & 1) == 0 ? side : ~side) & ((1 << sites.count()) - 1);
      sites.see(site, across, (pick(4) == 0 ? 0 : across) | (destroyed & ~(1 << site)));
    }
  }

  private void heal(int except) {
    Arrays.fill(stalled, false);
    sites.cutOff(except);
  }

  private boolean flows(int from, int to, int channel) {
    return runs(from) && runs(to) && !stalled[(from * SITES + to) * CHANNELS + channel];
  }

  /** Delivers a part or all of at most so many lanes, and tells whether anything moved. */
  private boolean deliver(int lanes) {
    int count = sites.count();
    int all = 2 * count * count;
    int stride = List.of(1, 11, 13, 97).get(pick(4));
    int left = lanes;
    for (int n = 0, i = pick(all); n < all && left > 0; n++, i = (i + stride) % all) {
      int from = i / 2 / count;
      int to = i / 2 % count;
      Lane lane = Lane.ALL.get(i % 2);
      if (!flows(from, to, lane.ordinal())) {
        continue;
      }
      int bytes = lanes < all && random.nextBoolean() ? pick(60) : Integer.MAX_VALUE;
      left -= sites.deliverMessages(from, to, lane, bytes) ? 1 : 0;
      if (flows(to, from, lane.ordinal()) && isUnconfirmed(from, to, lane)) {
        sites.confirm(from, to, lane);
        left = Math.min(left, lanes - 1);
      }
    }
    return left < lanes;
  }

  private boolean isUnconfirmed(int from, int to, Lane lane) {
    return sites.ledger(to).streams().cursor(from, lane)
        > sites.ledger(from).streams().outbox(to, lane).start();
  }

  private void stepIndex() {
    int site = mostlySteward(pick(sites.count()));
    if (runs(site) && isActive(site)) {
      indexes.step(site, other -> isActive(other) && flows(other, site, CHARGES));
    }
  }

  private void drain(boolean withIndexes) {
    boolean wasCalm = placement.calm;
    placement.calm = true;
    int reporter = pick(FaultyIndexes.REPLICAS);
    for (int rounds = 0;
        deliver(Integer.MAX_VALUE) || (withIndexes && indexes.run(members(), reporter));
        rounds++) {
      check(rounds < 1_000, "stall: messages never end");
    }
    placement.calm = wasCalm;
  }

  private @Nullable Answer settle(int site, Request request, boolean withIndexes) {
    Sites.Pending pending = sites.send(site, request);
    drain(withIndexes);
    return pending.answer;
  }

  private void audit() {
    placement.calm = true;
    destroyed = oracle.fenced;
    heal(destroyed);
    if (Integer.bitCount(destroyed) == 3) {
      oracle.count("games with three fences");
    }
    // An order that was lost with its site is given again.
    for (int site = 0; site < sites.count(); site++) {
      drain(/* withIndexes= */ false);
      if (!runs(site)) {
        sites.send(members()[0], new Request.Fence(site, true));
      }
    }
    if (withBilling) {
      drain(/* withIndexes= */ false);
      check(
          settle(anyMember(), new Request.Freeze(account, false), /* withIndexes= */ false)
                  instanceof Answer.Applied applied
              && applied.complete(),
          "stall: a freeze does not end");
    }
    auditBehindABacklog();
    IntStream.range(0, sites.count()).forEach(site -> indexes.limitRoom(site, Integer.MAX_VALUE));
    if (indexes.evictions > 0) {
      oracle.count("games with evictions");
    }
    auditRefusals();
    auditBooks();
    auditExpiry();
  }

  /** Any site can redeem all that is available, even while every index stands still. */
  private void auditBehindABacklog() {
    drain(/* withIndexes= */ false);
    // Earlier asks for own IDs have the first claim, and wait this long for the index.
    sites.elapse(2 * Entry.TICK_MILLIS);
    drain(/* withIndexes= */ false);
    int site = anyServing();
    if (free() > 0 && random.nextBoolean()) {
      var all = new Request.Redeem(account, mint(site), free());
      check(
          settle(site, all, /* withIndexes= */ false) instanceof Yes,
          "stall: behind a backlog, the remainder cannot be redeemed");
    }
  }

  private void auditRefusals() {
    drain(/* withIndexes= */ true);
    sites.runUntilSettled(); // The other slots' indexes have had nothing to do but to recover.
    drain(/* withIndexes= */ true);
    int site = anyServing();
    RequestId id = random.nextBoolean() ? mint(site) : Sites.own("audit");
    var tooMuch = new Request.Redeem(account, id, free() + 1);
    check(
        settle(site, tooMuch, /* withIndexes= */ true) == No.INSUFFICIENT,
        "stall: too much is not refused");
    oracle.checkAtRest();
  }

  private void auditBooks() {
    int steward = stewardAt(anyMember());
    Set<ChargeRecord> copies = indexes.copiesWithout(destroyed);
    Book book = sites.ledger(steward).parts.books.read(account);
    oracle.books.checkNothingIsPaidTwice(destroyed, copies);
    check(held() == oracle.balanceWithout(destroyed), "books: what is held is not the balance");
    check(book.ceiling() == free(), "books: the ceiling is not what is available");
    var balance =
        (Answer.Balance)
            requireNonNull(settle(steward, new Request.Balance(account), /* withIndexes= */ true));
    long sold = balance.purchased() - balance.refunded();
    check(
        balance.complete()
            && balance.reserved() == held() - free()
            && balance.heldBySite().stream().reduce(0L, Long::sum) == held()
            && sold <= oracle.books.soldInAll()
            && (destroyed != retired || sold == oracle.books.soldInAll()),
        "books: the balance that is read is not the true one");
    check(destroyed != retired || book.lost() == 0, "lost: a retirement has a write-off");
    if (destroyed == retired) {
      check(
          balance.refunded() == oracle.books.refundedInAll(),
          "books: the balance does not state what was refunded");
      oracle.billing.checkAtRest(oracle.books.facts, balance);
    } else {
      auditLostRefunds(sites.ledger(steward), balance);
      auditWriteOffEvents(Math.max(0, book.lost()));
    }
    for (int site = 0; site < sites.count(); site++) {
      Totals known = book.totals(site);
      long kept = known.spent() - known.returned();
      check(
          runs(site) || kept <= oracle.books.mostSpentBy(site, destroyed, copies),
          "books: the write-off is too small");
      check(
          runs(site)
              || indexes.hasDroppedRecords
              || book.lost() == 0
              || kept >= oracle.books.copiedCostOf(site, destroyed, copies),
          "books: the write-off is too large");
      check(!runs(site) || !sites.ledger(site).isCounting(), "stall: losses are not final");
    }
    long generation = sites.ledger(steward).site.generations.current();
    for (Fact fact : oracle.books.facts) {
      long holders =
          IntStream.of(members())
              .filter(
                  at -> at == fact.charge.payer() || indexes.storedAt(at, 0).contains(fact.charge))
              .count();
      check(
          !fact.isKnown(destroyed, copies)
              || generation - fact.charge.generation() > ChargeRecord.WINDOW
              || holders >= Math.min(3, members().length),
          "too few copies of a charge");
    }
  }

  /** A lost steward's last events may have been repeated, but the totals are always right. */
  private void auditWriteOffEvents(long writtenOff) {
    int steward = sites.ledger(members()[0]).topology().stewardOf(account);
    check(
        sites.ledger(steward).site.upgrade.active() < ProtocolVersion.THIRD
            || sites.statedAt(steward).map(LossTotals::writtenOff).orElse(0L) == writtenOff,
        "books: the totals state another write-off");
    if (sites.writeOffEventsAt(destroyed & ~retired).findAny().isEmpty()) {
      check(
          sites.writeOffEventsAt(~0).sum() == writtenOff,
          "books: the feeds list another write-off");
    }
  }

  private void auditLostRefunds(Ledger steward, Answer.Balance balance) {
    Book book = steward.parts.books.read(account);
    List<Totals> totals = IntStream.range(0, sites.count()).mapToObj(book::totals).toList();
    long charged = totals.stream().mapToLong(each -> each.spent() - each.returned()).sum();
    check(
        balance.purchased() == held() + charged + Math.max(0, book.lost()),
        "books: what is neither held nor charged is not written off");
    if (steward.site.generations.current() <= ChargeRecord.WINDOW
        && members()[0] < steward.topology().founders()) {
      long minted = IntStream.range(0, sites.count()).mapToLong(book::mintedRefunds).sum();
      oracle.billing.checkAfterFences(destroyed, balance.refunded() - minted);
    }
  }

  /** A record goes one generation after its window, and then waits for a sweep of totals. */
  private void auditExpiry() {
    for (int generation = 0; generation < ChargeRecord.WINDOW + 4; generation++) {
      sites.elapse(GENERATION_MILLIS);
      drain(/* withIndexes= */ true);
    }
    for (int site : members()) {
      for (int replica = 0; replica < FaultyIndexes.REPLICAS; replica++) {
        check(indexes.storedAt(site, replica).isEmpty(), "stall: records are not forgotten");
      }
      var again = new Request.Redeem(account, Sites.own("job " + pick(ids)), held() + 1);
      check(
          settle(site, again, /* withIndexes= */ true)
              == (serves(site) ? No.INSUFFICIENT : No.RETIRING),
          "stall: an ID is not new in time");
    }
  }

  private boolean runs(int site) {
    return (destroyed >> site & 1) == 0;
  }

  private boolean isActive(int site) {
    return sites.ledger(site).site.reconfiguration.isActive();
  }

  private int stewardAt(int site) {
    return sites.ledger(site).topology().stewardOf(account);
  }

  private int mostlySteward(int site) {
    return pick(3) == 0 ? site : stewardAt(site);
  }

  private int[] members() {
    return IntStream.range(0, sites.count()).filter(site -> !oracle.isFenced(site)).toArray();
  }

  private int anyMember() {
    return members()[pick(members().length)];
  }

  private boolean serves(int site) {
    return !sites.ledger(site).topology().isRetiring(site);
  }

  private int anyServing() {
    int[] serving = IntStream.of(members()).filter(this::serves).toArray();
    return serving[pick(serving.length)];
  }

  private long held() {
    return IntStream.of(members()).mapToLong(site -> sites.ledger(site).held(account)).sum();
  }

  private long free() {
    return held() - oracle.holds.reservedAt(~oracle.fenced);
  }
}
