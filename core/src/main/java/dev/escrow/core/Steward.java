package dev.escrow.core;

import dev.escrow.core.Answer.No;
import dev.escrow.core.Claim.Asker;
import dev.escrow.core.Message.Ask;
import dev.escrow.core.Message.Audited;
import dev.escrow.core.Message.Bought;
import dev.escrow.core.Message.Bound;
import dev.escrow.core.Message.Charged;
import dev.escrow.core.Message.Confirm;
import dev.escrow.core.Message.Drain;
import dev.escrow.core.Message.Found;
import dev.escrow.core.Message.Heard;
import dev.escrow.core.Message.Holding;
import dev.escrow.core.Message.Offer;
import dev.escrow.core.Message.Race;
import dev.escrow.core.Message.Recounted;
import dev.escrow.core.Message.Release;
import dev.escrow.core.Message.Report;
import dev.escrow.core.Message.Return;
import dev.escrow.core.Message.Sold;
import dev.escrow.core.Message.Stale;
import dev.escrow.core.Message.Taken;
import dev.escrow.core.Message.Withdraw;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This site's duties to the accounts that it stewards: it hears of their spending, places their
 * rights, gathers rights for requests that no one site can cover, and proves a balance too small.
 *
 * <p>All gathering ends in one pool, so racers can never each hold half of what either needs. The
 * pool serves waiting claims by earliest deadline, and each claim has every holder asked for all of
 * the shortfall. So by its deadline a claim is covered, or every holder has given all that it had.
 */
final class Steward {
  /** A claim that only a backlog of IDs can decide is not kept for longer than this. */
  private static final long MAX_WAIT_MILLIS = 3_000;

  /** The most by which an offer is expected to beat the ask that caused it. */
  private static final long OFFER_LEAD_MILLIS = 50;

  final Table books;
  final Notes notes;
  final Postponements postponements;

  private final Site site;
  private final Placement placement;
  private final Claims claims;
  private final Estates estates;
  private final CatchUps catchUps;
  private final Settling settling = new Settling();
  private Set<Key> changed = new LinkedHashSet<>();

  /**
   * When each recent offer came. Its ask may be just behind it, and if the units were lent out
   * again meanwhile, fetching them twice would make the asker late. So placement leaves these
   * alone.
   */
  private final SequencedMap<Key, Long> offered = new LinkedHashMap<>();

  private long lastReviewMillis;

  /** Whether the next reviews examine whole lines. This lasts only until the end of an entry. */
  private boolean reviewingAll;

  /** The sites that have been sent a {@link Message.Counted} in this flush. */
  private int toldWhatIsCounted;

  /** The accounts in whose lines the last entry stopped at a full {@link Line#BATCH}. */
  private final Set<Key> behind = new LinkedHashSet<>();

  Steward(
      Site site,
      Table books,
      Placement placement,
      Claims claims,
      Estates estates,
      RequestIds ids,
      Shelf.Spool postponed) {
    this.site = site;
    this.placement = placement;
    this.claims = claims;
    this.estates = estates;
    this.books = books;
    notes = new Notes(placement.notes(site.topology.size()));
    catchUps = new CatchUps(site);
    postponements = new Postponements(site, ids, postponed, catchUps, this::bookCharge);
  }

  /** The account's book. One that was never bought gets a blank that is not kept. */
  Book read(Key account) {
    return new Book(site, notes, account, books.findOrBlank(account));
  }

  Book open(Key account) {
    return new Book(site, notes, account, books.findOrAdd(account));
  }

  private Book change(Key account) {
    changed.add(account);
    return read(account);
  }

  long purchased(Key account) {
    return read(account).row.get(Book.PURCHASED);
  }

  void purchase(Key account, long units, int madeAt) {
    discount(account, units);
    // A new site may forward a purchase before this one has heard that it joined.
    int buyer = site.topology.roster().has(madeAt) ? madeAt : site.self;
    enter(account, units, buyer).row.add(Book.POOL, units);
  }

  void onBought(int from, Bought bought) {
    onSold(from, new Sold(bought.account(), bought.units(), bought.sold()), bought.name());
    if (from != site.self) {
      site.send(from, new Heard(bought.id()));
    }
  }

  /** The account's name may be empty, if the seller has told it before. */
  void onSold(int from, Sold sales, String name) {
    estates.onSold(from, sales, name);
    discount(sales.account(), sales.units());
    enter(sales.account(), sales.units(), from).addOut(from, sales.units());
  }

  /**
   * The purchase is acknowledged only from now on, so the claims already waiting have no right to
   * it. One that the ceiling has already ruled out does not wait for it. Any other must, since the
   * balance may never have been too small for it. A claim behind the front of its line waits too,
   * which can cost it time but never a right answer.
   */
  private void discount(Key account, long units) {
    Line line = claims.lines.get(account);
    if (line == null || !catchUps.areComplete()) {
      return;
    }
    long ceiling = read(account).ceiling();
    Iterator<Claim> waiting = line.claims().iterator();
    for (int examined = 0; examined < Line.FRONT && waiting.hasNext(); examined++) {
      Claim claim = waiting.next();
      if (claim.boughtTooLate > 0 || claims.isRuledOut(claim, ceiling)) {
        claim.boughtTooLate += units;
      }
    }
  }

  private Book enter(Key account, long units, int buyer) {
    Book book = open(account);
    book.row.add(Book.PURCHASED, units);
    book.moveCeiling(units);
    book.row.set(Book.BUYER, buyer);
    book.sighted(buyer);
    if (book.settlesMillis() <= site.nowMillis) {
      book.row.set(Book.SETTLES_MILLIS, site.nowMillis + Settling.MILLIS);
      settling.add(account, book.settlesMillis());
    }
    changed.add(account);
    return book;
  }

  /** No refusal waits for a report that is postponed, since that may last for a whole cut. */
  void onCharged(int from, Charged charged) {
    open(charged.account()).addUnread(from, -charged.units());
    reviewLine(charged.account());
    postponements.onCharged(from, charged);
  }

  private void bookCharge(int from, Charged charged) {
    // It may overtake the news of the purchase that paid for it.
    Book book = open(charged.account());
    if (claims.onCharged(book, from, charged) || claims.lines.containsKey(charged.account())) {
      changed.add(charged.account());
    }
  }

  void onTaken(int from, Taken taken) {
    postponements.bookEarlierOf(from, taken.id());
    claims.onTaken(read(taken.account()), from, taken);
    reviewLine(taken.account());
  }

  void onReport(int from, Report report) {
    // Rights can reach a site as a gift before the steward has heard that they were bought.
    Book book = open(report.account());
    changed.add(report.account());
    book.addOut(from, report.change());
    book.addUnread(from, report.spentNamed());
    book.moveCeiling(-report.spentUnnamed());
    if (report.requests() > 0) {
      placement.demanded(book, from, report.requests(), Math.max(0, -report.change()));
    }
  }

  void onHolding(int from, Holding holding) {
    Book book = open(holding.account());
    book.addOut(from, holding.held());
    estates.onHolding(book, from, holding);
  }

  void onRecounted(int from, Recounted charged) {
    postponements.bookAllOf(charged.id());
    estates.onRecounted(charged);
    claims.onRecounted(open(charged.account()), from, charged);
    reviewLine(charged.account());
  }

  void onRecountedFor(int keeper, Message.RecountedFor payment) {
    postponements.bookAllOf(payment.id());
    Clocks.Made made = site.clocks.arrival(keeper, payment.age()).made();
    claims.recountLost(
        open(payment.account()), payment.id(), payment.payer(), payment.units(), made);
    reviewLine(payment.account());
  }

  void onFound(Found payment, Clocks.Made made) {
    postponements.bookAllOf(payment.id());
    claims.onFound(open(payment.account()), payment, made);
    changed.add(payment.account());
  }

  /** Has the claims reviewed that may have waited for {@link Inquiries}. */
  void reviewInherited() {
    claims.lines.keySet().stream().filter(site.topology::isInherited).forEach(changed::add);
  }

  void onAsk(int from, Ask ask) {
    Book book = change(ask.account());
    if (book.row.get(Book.PURCHASED) > 0) {
      placement.asked(book, from, ask.units());
    }
    claims.onAsk(from, ask);
  }

  void onConfirm(int from, Confirm confirm) {
    Claim claim = claims.of(new Asker(from, confirm.ticket()));
    if (claim != null) {
      claims.close(claim);
      reviewLine(claim.account);
    }
  }

  void onBound(int from, Bound bound) {
    Asker asker = new Asker(from, bound.ticket());
    Claim claim = claims.of(asker);
    if (claim != null) {
      claims.bind(claim, asker);
      reviewLine(claim.account);
    }
  }

  void onStale(int from, Stale stale) {
    Asker asker = new Asker(from, stale.ticket());
    Claim claim = claims.of(asker);
    if (claim != null) {
      claims.noteStale(claim, asker, stale.waitMillis());
      reviewLine(claim.account);
    }
  }

  void reviewLine(Key account) {
    if (claims.lines.containsKey(account)) {
      changed.add(account);
    }
  }

  void onWithdraw(int from, Withdraw withdraw) {
    Asker asker = new Asker(from, withdraw.ticket());
    Claim claim = claims.of(asker);
    if (claim != null) {
      claims.withdraw(change(claim.account), claim, asker);
    }
  }

  void onReturn(int from, Return returned) {
    change(returned.account()).recalled(from, returned.units());
    Line line = claims.lines.get(returned.account());
    if (line != null) {
      line.recalled[from] = Math.max(0, line.recalled[from] - returned.wanted());
    }
  }

  void onOffer(int from, Offer offer) {
    Book book = change(offer.account());
    book.takeBack(from, offer.units());
    offered.putIfAbsent(offer.account(), site.nowMillis);
    if (offer.pledges() > 0) {
      // The site has just reported and holds nothing, so what is still out is on its way there.
      long pledged = Math.min(offer.pledges(), book.out(from));
      book.takeBack(from, pledged);
      site.send(from, new Release(offer.account()));
      site.returns.undoPledge(book, from, pledged);
    }
  }

  /** Finds out what these sites did while they could not be reached. */
  void catchUpWith(int sites) {
    catchUps.ping(sites);
    reviewAll();
  }

  boolean hasCaughtUpWithMembers() {
    return catchUps.areCompleteFor(site.topology.roster().members());
  }

  /** Waits no longer for a fenced site. */
  void giveUpOn(int fenced) {
    catchUps.giveUpOn(fenced);
    claims.all().forEach(claim -> giveUpOn(fenced, claim));
  }

  /** The site may have said yes to a grant, so those units must never return to the pool. */
  private void giveUpOn(int fenced, Claim claim) {
    Book book = change(claim.account);
    claim.rivals.keySet().stream()
        .filter(rival -> rival.site() == fenced)
        .toList()
        .forEach(rival -> claims.withdraw(book, claim, rival));
    List<Asker> lost = claim.askers.stream().filter(asker -> asker.site() == fenced).toList();
    if (lost.isEmpty()) {
      return;
    }
    if (claim.granted) {
      claims.forfeit(book, claim);
    } else {
      claim.promiser = null;
      lost.forEach(asker -> claims.withdraw(book, claim, asker));
    }
  }

  void fitNotesToRoster() {
    notes.setWords(placement.notes(site.topology.size()));
  }

  void onPong(int from) {
    catchUps.onPong(from);
    if (catchUps.areComplete()) {
      reviewAll();
    }
  }

  void onAudited(int from, Audited reply) {
    Line line = claims.lines.get(reply.account());
    if (line != null) {
      line.audits.onAudited(from, reply);
      changed.add(reply.account());
    }
  }

  boolean wantsTicks() {
    return !claims.lines.isEmpty() || !settling.isEmpty() || !offered.isEmpty();
  }

  boolean isBehind() {
    return !behind.isEmpty() || postponements.areDue();
  }

  /** Has every line examined in full, since a claim behind a line's front may be decidable. */
  void reviewAll() {
    reviewingAll = true;
    lastReviewMillis = site.nowMillis;
    changed.addAll(claims.lines.keySet());
  }

  void beginEntry() {
    notes.advance(site.nowMillis);
    settling.takeSettled(site.nowMillis, site.congestion, changed::add);
    changed.addAll(behind);
    behind.clear();
  }

  /** Acts on every book that has changed. */
  void flush() {
    catchUps.advance();
    if (site.nowMillis - lastReviewMillis >= Ledger.TICK_MILLIS) {
      reviewAll();
    }
    // After the entry's offers, so that a stream of them cannot keep placement out for good.
    while (!offered.isEmpty()
        && site.nowMillis - offered.firstEntry().getValue() >= OFFER_LEAD_MILLIS) {
      changed.add(offered.pollFirstEntry().getKey());
    }
    if (!changed.isEmpty()) {
      Lookahead.over(
          List.copyOf(changed), account -> expect(Index.prefixOf(account)), this::review);
      changed = new LinkedHashSet<>(); // Clearing takes as long as the set was ever large.
    }
    reviewingAll = false;
    toldWhatIsCounted = 0;
  }

  /** A hint that the book and the notes of an account with this prefix will soon be needed. */
  void expect(int prefix) {
    books.expect(prefix);
    notes.expect(prefix);
  }

  private void review(Key account) {
    Book book = read(account);
    Line line = claims.lines.get(account);
    if (line != null) {
      line.watch(book);
      book.reserve(serve(book, line));
      if (line.isEmpty()) {
        claims.lines.remove(account);
      }
    }
    if (!offered.containsKey(account) && book.hasRightsToPlace()) {
      placement.place(book);
    }
    if (line != null) {
      line.watch(book); // Or later news could undo a grant or a loan unnoticed.
      boolean usedUp = catchUps.cover(line.awaited.millis()) && !behind.contains(account);
      if (line.awaited.equals(Snapshot.NONE) || usedUp) {
        line.awaited = line.latest;
      }
    }
  }

  /** Decides the claims that can be decided, and returns what the rest are gathering. */
  private long serve(Book book, Line line) {
    int depth = reviewingAll && mayDecideAny(book, line) ? Integer.MAX_VALUE : Line.FRONT;
    List<Claim> passedOver = new ArrayList<>();
    long gathering;
    boolean draining;
    int newRacers = 0;
    int leastLeft = line.size() - line.newClaims - Line.BATCH;
    boolean again;
    serveOwnSiteFirst(book, line);
    do {
      gathering = 0;
      draining = false;
      passedOver.clear();
      long arrivals = line.arrivals();
      long ceiling = book.ceiling();
      long reachable = book.within(site.upSites());
      long notCut = book.within(~site.view.cut());
      for (Claim claim = line.first();
          claim != null && passedOver.size() < depth;
          claim = line.after(claim)) {
        // The next entry would not come back to a claim that is behind the front.
        if (line.size() <= leastLeft && passedOver.size() < Line.FRONT) {
          behind.add(book.account);
          break;
        }
        if (claim.units <= book.pool() - gathering) {
          grant(book, claim);
          reachable -= claim.units;
          notCut -= claim.units;
          continue;
        }
        boolean mayBeReused = claim.mayExceedAnEarlierCharge();
        if (!site.mayMissANewSitesRights()) {
          refuseIfBeaten(claim, book, line);
          if (claim.closed) {
            continue;
          }
        }
        No refusal = refusal(claim, book, line, notCut);
        if (refusal != null) {
          tellWhatIsCounted(refusal == No.CUT_OFF ? claim.askerSites : 0);
          claims.refuse(claim, refusal, Math.max(0, claim.units - notCut));
          continue;
        }
        passedOver.add(claim);
        draining |= mayBeReused && !site.partitioned() && claim.isBeyond(book.ceiling());
        long wanted = claim.units;
        if (awaitsConfirmation(claim, book.ceiling())) {
          wanted = claim.rivalUnits();
          claims.askToYield(claim, line, claim.lacking(book.ceiling()));
        }
        if (wanted > 0 && wanted <= reachable) {
          gathering = Units.addWants(gathering, wanted);
          newRacers |= claim.announced ? 0 : 1 << claim.askers.getFirst().site();
          claim.announced = true;
        }
      }
      // A grant lowers the ceiling, which may decide a claim that was passed over. A refused
      // claim's rival joins the line, and may be due before the place that this pass has reached.
      again = book.ceiling() < ceiling || line.arrivals() > arrivals;
      depth = Line.FRONT;
    } while (again && !line.isEmpty());
    if (passedOver.size() < line.size()) {
      // The claims that were not examined must not wait for their turn before rights are fetched.
      gathering = Units.addWants(gathering, line.unitsBehind(passedOver));
      newRacers |= line.newAskers;
    }
    line.newAskers = 0;
    line.newClaims = 0;
    gathering = draining ? Units.PLENTY : gathering;
    recall(book, line, gathering - book.pool());
    announce(book, newRacers);
    if (draining) {
      drainPurchases(book, line);
    }
    return gathering;
  }

  /**
   * Otherwise a claim can be decided only for its age, and the oldest are at the front. A spent
   * account's line is longest just then, while some site is silent. Walking all of it would make
   * this site fall silent too, again and again, so that it would never have heard from every other.
   */
  private boolean mayDecideAny(Book book, Line line) {
    return book.pool() >= line.leastUnits || catchUps.areComplete() || site.partitioned();
  }

  /**
   * Once all that remains is in the pool, the order only decides who wins. A winner at this site
   * confirms at once, whereas a loser here would have to wait for a round trip.
   */
  private void serveOwnSiteFirst(Book book, Line line) {
    Claim claim = book.ceiling() <= book.pool() ? line.first() : null;
    for (int seen = 0; claim != null && book.pool() > 0 && seen < Line.FRONT; seen++) {
      if (claim.askerSites == 1 << site.self
          && claim.confirmsMillis == 0
          && claim.units <= book.pool()) {
        grant(book, claim);
      }
      claim = line.after(claim);
    }
  }

  private void grant(Book book, Claim claim) {
    claims.grant(book, claim);
    placement.granted(book, claim.askers.getFirst().site(), claim.units);
  }

  /**
   * Recalls alone would never bring all rights into the pool while purchases follow each other
   * within a round trip.
   */
  private void drainPurchases(Book book, Line line) {
    boolean boughtLately = site.nowMillis < book.settlesMillis() + Topology.TRAVEL_BUDGET_MILLIS;
    if (boughtLately && book.ceiling() > book.pool() && site.nowMillis >= line.nextDrainMillis) {
      line.nextDrainMillis = site.nowMillis + Ledger.TICK_MILLIS;
      site.sendToAll(site.upSites() & ~(1 << site.self), new Drain(book.account));
    }
  }

  private @Nullable No refusal(Claim claim, Book book, Line line, long notCut) {
    if (site.partitioned() && claim.units > notCut) {
      long lacking = claim.units - notCut - mayYetCome(book);
      boolean exceedsAllSpending = lacking > Math.max(0, purchased(book.account) - book.ceiling());
      if (exceedsAllSpending || (lacking > 0 && !claims.awaitsInquiries(claim, line, lacking))) {
        return No.CUT_OFF;
      }
    }
    return site.nowMillis - claim.dueMillis > MAX_WAIT_MILLIS ? No.UNDECIDED : null;
  }

  /** An {@link Errand} must know which reports a {@code cut_off} rests on. */
  private void tellWhatIsCounted(int askers) {
    int untold = askers & ~toldWhatIsCounted & ~(1 << site.self);
    if (untold != 0) {
      toldWhatIsCounted |= untold;
      site.sendToAll(untold, new Message.Counted(site.streams.urgentCursors()));
    }
  }

  /**
   * Spending that has been reported ahead of its IDs may prove to be duplicates. A site that owes a
   * pong may have gifts to report, and a backlog of purchases may hold any number of units.
   */
  private long mayYetCome(Book book) {
    if (catchUps.awaitOverduePurchases()) {
      return Units.PLENTY;
    }
    long unaccounted = catchUps.awaitAPong() ? book.ceiling() - book.rights() : 0;
    return Math.max(unaccounted, book.unread(site.uncutSites()));
  }

  private boolean awaitsConfirmation(Claim claim, long ceiling) {
    long lacking = claim.lacking(ceiling);
    return lacking > 0 && claims.couldStillWin(claim, claim.askers.getFirst().site(), lacking);
  }

  /**
   * Refuses the claim if the balance was surely too small at some moment since it was last asked
   * for. Busy sites fall briefly silent in turn, so that there may be no moment at which all are up
   * and have answered their pings. It is enough that each has done so since a snapshot.
   *
   * <p>No site can have an unreported charge once all that remains is in the pool. But in a book
   * that is still changing, an unheard purchase may make it seem so. That takes an audit.
   */
  private void refuseIfBeaten(Claim claim, Book book, Line line) {
    boolean mayBeReused = claim.mayExceedAnEarlierCharge();
    boolean drained = book.ceiling() <= book.pool();
    if (catchUps.areComplete()) {
      if (!mayBeReused || drained) {
        claims.refuseTheBeaten(claim, line, book.ceiling());
      }
    } else if (!site.partitioned() && catchUps.cover(claim.askedMillis)) {
      Snapshot then = catchUps.cover(line.latest.millis()) ? line.latest : line.awaited;
      long ceiling = then.ceilingWithoutFalls(book);
      if (catchUps.cover(then.millis())
          && (!mayBeReused
              || (drained && then.lastsIn(book))
              || (claim.isBeyond(ceiling)
                  && line.audits.cover(claim.askedMillis, book.account, site)))) {
        claims.refuseTheBeaten(claim, line, ceiling);
      }
    }
  }

  private void recall(Book book, Line line, long shortfall) {
    for (int holder = 0; holder < book.sites(); holder++) {
      long more = Math.min(shortfall, book.out(holder)) - line.recalled[holder];
      if (more > 0 && book.reachable(holder)) {
        line.recalled[holder] += more;
        book.recall(holder, more);
        long backMillis = site.nowMillis + site.topology.rttMillis(site.self, holder);
        site.rushIfFar(holder, backMillis - line.claims().getFirst().dueMillis);
      }
    }
  }

  /**
   * Any site may beat these to the units with an ask that has yet to arrive, and by then it would
   * be too late to have it bound. So each is told now, if its confirmation could come too late. The
   * others need only send new purchases, which a call for help has told the farthest already.
   */
  private void announce(Book book, int racers) {
    for (int other = 0; racers != 0 && other < site.topology.size(); other++) {
      if (other == site.self || !site.view.up(other)) {
        continue;
      }
      boolean untold = false;
      boolean mustBind = false;
      for (int rest = racers & ~(1 << other); rest != 0; rest &= rest - 1) {
        int racer = Integer.numberOfTrailingZeros(rest);
        untold |= !site.topology.tooFarToRecall(racer, site.self, other);
        mustBind |= needsPromise(book, racer, other);
      }
      if (mustBind) {
        site.send(other, new Race(book.account));
        site.streams.rush(other, 0);
      } else if (untold) {
        site.send(other, new Drain(book.account));
      }
    }
  }

  /** Whether gathering and then the winner's confirmation could make the loser late. */
  private boolean needsPromise(Book book, int loser, int winner) {
    Topology topology = site.topology;
    if (loser == site.self || topology.bindsOnHelp(loser, site.self, winner)) {
      return false;
    }
    int confirmMillis = topology.rttMillis(site.self, winner);
    for (int holder = 0; holder < book.sites(); holder++) {
      int travelMillis = book.out(holder) > 0 ? topology.fetchMillis(loser, site.self, holder) : 0;
      if (holder == winner && topology.callsOn(winner, site.self, winner)) {
        // Its rights come with its ask, which beats only those sent less than half a trip before.
        travelMillis = Math.min(travelMillis, confirmMillis);
      }
      if (travelMillis + confirmMillis > Topology.RACE_BUDGET_MILLIS) {
        return true;
      }
    }
    return false;
  }

  void save(Encoder out) {
    out.count(lastReviewMillis).all(behind, account -> account.encode(out));
    catchUps.save(out);
    postponements.save(out);
    notes.save(out);
    settling.save(out);
    out.all(offered.entrySet(), entry -> entry.getKey().encode(out.count(entry.getValue())));
  }

  void load(Decoder in) {
    lastReviewMillis = in.count();
    in.repeat(() -> behind.add(Key.decode(in)));
    catchUps.load(in);
    postponements.load(in);
    notes.load(in);
    settling.load(in);
    in.repeat(
        () -> {
          long offeredMillis = in.count();
          offered.put(Key.decode(in), offeredMillis);
        });
  }
}
