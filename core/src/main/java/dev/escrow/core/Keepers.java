package dev.escrow.core;

import dev.escrow.core.Clocks.Made;
import dev.escrow.core.Message.IdCopy;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.List;

/**
 * Keeps each own ID at three sites, so that it outlives any two.
 *
 * <p>Its payer has it, and tells the steward, or as the steward tells its heir. The payer then
 * sends a copy to a <em>keeper</em>, which answers an heir's {@link Inquiries} in its stead. Any
 * member will do, so the ID picks one by rendezvous hashing (Thaler and Ravishankar, 1998) among
 * those that are up. After a fence every site copies its own IDs again, and those that it has heard
 * of from payers that are now lost. A keeper drops what it has already.
 *
 * <p>Copies leave in <em>rounds</em>. The next waits until every keeper has confirmed the last, so
 * they never pile up in a lane, and a round that is not confirmed is made again with other keepers.
 */
final class Keepers {
  private static final int SITES_PER_ID = 3;

  // How many IDs are read in a round for each site that may keep them, and in one entry.
  private static final int ROUND_PER_KEEPER = 4_000;
  private static final int PER_ENTRY = 2_000;

  /** An ID that is copied again counts as so many, since its keeper has to look it up. */
  private static final int WEIGHT_AGAIN = 4;

  private static final long ROUND_MILLIS = 400;

  /** A site that is up may take nothing for hours, if its disks are full. */
  private static final long PATIENCE_MILLIS = 15_000;

  /** After a heal the links and the sites first settle the books, which are owed in this time. */
  private static final long SETTLING_MILLIS = 10_000;

  /** So few records burden nobody, and need not wait for that. */
  private static final int FEW = 32;

  private static final long NONE = Long.MAX_VALUE;

  /** Some records that are yet to be copied. */
  private static final class Backlog {
    final PastPayments payments;
    long next;
    long end;

    /** Its first record in the present round. */
    long unconfirmed = NONE;

    /** The first for which there were too few keepers. */
    long lacking = NONE;

    Backlog(PastPayments payments) {
      this.payments = payments;
    }

    long size() {
      return Math.max(0, end - Math.max(next, payments.start()));
    }

    void include(long first, long newEnd) {
      if (first < newEnd) {
        next = size() == 0 ? first : Math.min(next, first);
        end = Math.max(end, newEnd);
      }
    }

    void save(Encoder out) {
      out.count(next).count(end);
      out.signed(unconfirmed == NONE ? -1 : unconfirmed).signed(lacking == NONE ? -1 : lacking);
    }

    void load(Decoder in) {
      next = in.count();
      end = in.count();
      unconfirmed = in.signed() & NONE;
      lacking = in.signed() & NONE;
    }
  }

  private final Site site;
  private final RequestIds ids;
  private final PastPayments own;
  private final PastPayments heard;

  /** The sites that have ever had a payment among those that are heard of. */
  private int heardPayers;

  // The first goes first, since new IDs are the likeliest to be retried.
  private final Backlog fresh;
  private final Backlog heardAgain;
  private final Backlog ownAgain;
  private final List<Backlog> backlogs;

  /** Where the last copy ends in the bulk lane to each site. */
  private final long[] sentEnd = new long[Topology.MAX_SITES];

  /** The sites that have been sent copies in this round, and how many more IDs it may read. */
  private int awaited;

  private long budget;
  private long roundMillis = -ROUND_MILLIS;

  /** The sites that were at hand whenever there were too few. Any other is worth a new try. */
  private int tooFew = ~0;

  /** Nothing is copied again before this. */
  private long resumeMillis;

  Keepers(Site site, RequestIds ids, Shelf.Spool ownSpool, Shelf.Spool heardSpool) {
    this.site = site;
    this.ids = ids;
    own = new PastPayments(site, ids, ownSpool);
    heard = new PastPayments(site, ids, heardSpool);
    fresh = new Backlog(own);
    heardAgain = new Backlog(heard);
    ownAgain = new Backlog(own);
    backlogs = List.of(fresh, heardAgain, ownAgain);
  }

  void onPaidHere(Key id, long units, int steward) {
    own.add(new IdCopy(id, units, site.self, steward, 0, false));
  }

  void onHeardOf(Key id, long units, int payer, int steward, Made made) {
    long ageSeconds = site.timeline.leastAge(made.latestSecond());
    // A backlog may bring IDs that are too old to be retried, and so need never be copied again.
    if (payer != site.self && ageSeconds <= ids.ownIdSeconds()) {
      heardPayers |= 1 << payer;
      heard.add(new IdCopy(id, units, payer, steward, ageSeconds, false));
    }
  }

  void onCopy(int from, IdCopy copy) {
    // A new site is told of payments from before its own first moment, which is 0.
    long sentSecond = site.clocks.arrival(from).made().latestSecond();
    long second = sentSecond - Math.max(0, copy.ageSeconds() - 1);
    if (!copy.again() || !ids.hasCopy(copy, second)) {
      keep(copy.id(), copy.units(), copy.payer(), copy.steward(), new Made(second, second));
    }
  }

  /** An heir or a witness keeps its steward's own payments like any copy. */
  void onPaid(int steward, Message.Paid payment) {
    Made made = site.clocks.madeAtTheirs(steward, payment.second());
    keep(payment.id(), payment.units(), steward, steward, made);
  }

  /**
   * An heir never books a payment that it knows to be void. So it keeps the one that counts, whose
   * payer may be lost before its own copies have left.
   */
  void onVoided(int steward, Message.Voided news) {
    int payer = news.countedPayer();
    long second = site.clocks.latestAtTheirs(steward, news.countedSecond());
    var counted = new IdCopy(news.id(), news.countedUnits(), payer, steward, 0, true);
    if (payer != news.payer() && payer != site.self && !ids.hasCopy(counted, second)) {
      keep(counted.id(), counted.units(), payer, steward, new Made(second, second));
    }
  }

  private void keep(Key id, long units, int payer, int steward, Made made) {
    ids.rememberCopy(id, units, payer, steward, made);
    onHeardOf(id, units, payer, steward, made);
  }

  void onFence() {
    flush();
    ownAgain.include(own.start(), own.end());
    if ((heardPayers & site.topology.roster().fenced()) != 0) {
      heardAgain.include(heard.start(), heard.end());
    }
  }

  void beginEntry() {
    own.forgetEnded();
    heard.forgetEnded();
    if (budget == 0) {
      endRoundIfDue();
    }
    int candidates = candidates();
    if (tooFew != ~0 && (candidates & ~tooFew) != 0) {
      copyAgainWhatLacksKeepers();
    }
    if (candidates == 0) {
      budget = 0;
      backlogs.forEach(this::skip);
      return;
    }
    if (budget == 0 && awaited == 0 && site.nowMillis - roundMillis >= ROUND_MILLIS && hasWork()) {
      roundMillis = site.nowMillis;
      budget = (long) ROUND_PER_KEEPER * Integer.bitCount(candidates);
    }
    long stop = Math.max(0, budget - PER_ENTRY);
    for (Backlog backlog : backlogs) {
      while (budget > stop && isDue(backlog)) {
        budget = Math.max(0, budget - copyRecord(backlog, candidates));
      }
    }
    budget = hasWork() ? budget : 0;
  }

  private void endRoundIfDue() {
    int unconfirmed = unconfirmedAmong(awaited);
    boolean failed =
        unconfirmed != 0
            && ((unconfirmed & ~site.uncutSites()) != 0
                || site.nowMillis - roundMillis > PATIENCE_MILLIS);
    if (unconfirmed == 0 || failed) {
      awaited = 0;
      for (Backlog backlog : backlogs) {
        backlog.next = failed ? Math.min(backlog.next, backlog.unconfirmed) : backlog.next;
        backlog.unconfirmed = NONE;
      }
    }
  }

  private int unconfirmedAmong(int sites) {
    int unconfirmed = 0;
    for (int rest = sites; rest != 0; rest &= rest - 1) {
      int keeper = Integer.numberOfTrailingZeros(rest);
      unconfirmed |=
          site.streams.outbox(keeper, Lane.BULK).start() < sentEnd[keeper] ? 1 << keeper : 0;
    }
    return unconfirmed;
  }

  /** The other members that are not cut off, and have confirmed the copies of earlier rounds. */
  private int candidates() {
    int others = site.uncutSites() & ~(1 << site.self);
    return others & ~unconfirmedAmong(others & ~awaited);
  }

  private void copyAgainWhatLacksKeepers() {
    ownAgain.include(ownAgain.lacking, ownAgain.end);
    ownAgain.include(fresh.lacking, fresh.next);
    heardAgain.include(heardAgain.lacking, heardAgain.end);
    backlogs.forEach(backlog -> backlog.lacking = NONE);
    tooFew = ~0;
    if (ownAgain.size() + heardAgain.size() > FEW) {
      resumeMillis = site.nowMillis + SETTLING_MILLIS;
    }
  }

  private void skip(Backlog backlog) {
    if (backlog.size() > 0) {
      noteLack(backlog, backlog.next, 0);
      backlog.next = backlog.end;
    }
  }

  private void noteLack(Backlog backlog, long record, int candidates) {
    backlog.lacking = Math.min(backlog.lacking, record);
    tooFew &= candidates;
  }

  private boolean hasWork() {
    return isDue(fresh) || isDue(heardAgain) || isDue(ownAgain);
  }

  /** A census has the links first, unless it is waiting for a member that is cut off. */
  private boolean isDue(Backlog backlog) {
    return backlog.size() > 0
        && (backlog == fresh
            || (site.nowMillis >= resumeMillis
                && !(site.counting && site.uncutSites() == site.topology.roster().members())));
  }

  /** Returns what the next record has taken of the round's budget. */
  private int copyRecord(Backlog backlog, int candidates) {
    long record = Math.max(backlog.next, backlog.payments.start());
    backlog.next = record + 1;
    backlog.unconfirmed = Math.min(backlog.unconfirmed, record);
    Roster roster = site.topology.roster();
    int weight = 0;
    for (IdCopy payment : backlog.payments.read(record, backlog != fresh)) {
      boolean isOurs = payment.payer() == site.self || roster.isFenced(payment.payer());
      if (isOurs && !spread(payment, candidates)) {
        noteLack(backlog, record, candidates);
      }
      weight += isOurs && payment.again() ? WEIGHT_AGAIN : 1;
    }
    return weight;
  }

  /**
   * Tells whether enough sites will have the ID. One that has been sent it in the usual way, and is
   * cut off, gets a stand-in if there is one.
   */
  private boolean spread(IdCopy payment, int candidates) {
    int told = payment.steward();
    if (told == site.self && !payment.again()) {
      told = site.topology.heirOf(site.self);
    }
    int sites = 1 << site.self;
    sites |= told == Topology.NOBODY ? 0 : 1 << told & site.topology.roster().members();
    // The report of a payer that is lost may never have reached its steward.
    int untold = payment.payer() == site.self ? 0 : sites & ~(1 << site.self);
    if ((untold & candidates) != 0) {
      send(told, payment);
    }
    while (Integer.bitCount(sites & ~site.view.cut()) < SITES_PER_ID
        && (candidates & ~sites) != 0) {
      int keeper = firstChoice(payment.id(), candidates & ~sites);
      sites |= 1 << keeper;
      send(keeper, payment);
    }
    return Integer.bitCount(sites) >= SITES_PER_ID && (untold & ~candidates) == 0;
  }

  private void send(int keeper, IdCopy payment) {
    awaited |= 1 << keeper;
    sentEnd[keeper] = site.streams.outbox(keeper, Lane.BULK).end() + 1;
    site.streams.send(keeper, Lane.BULK, payment);
  }

  private static int firstChoice(Key id, int sites) {
    int best = Topology.NOBODY;
    long bestScore = Long.MIN_VALUE;
    for (int rest = sites; rest != 0; rest &= rest - 1) {
      int keeper = Integer.numberOfTrailingZeros(rest);
      long score = Long.rotateLeft(id.high(), 2 * keeper) * 0x9E3779B97F4A7C15L;
      if (score >= bestScore) {
        best = keeper;
        bestScore = score;
      }
    }
    return best;
  }

  void flush() {
    own.seal();
    heard.seal();
    fresh.end = own.end();
  }

  /** Whether some could be copied soon, if there were entries. */
  boolean wantsTicks() {
    return awaited != 0 || ((hasWork() || site.nowMillis < resumeMillis) && candidates() != 0);
  }

  void save(Encoder out) {
    own.save(out);
    heard.save(out);
    backlogs.forEach(backlog -> backlog.save(out));
    out.count(heardPayers)
        .count(awaited)
        .count(budget)
        .signed(roundMillis)
        .signed(tooFew)
        .count(resumeMillis);
    for (int keeper = 0; keeper < site.topology.size(); keeper++) {
      out.count(sentEnd[keeper]);
    }
  }

  void load(Decoder in) {
    own.load(in);
    heard.load(in);
    backlogs.forEach(backlog -> backlog.load(in));
    heardPayers = (int) in.count();
    awaited = (int) in.count();
    budget = in.count();
    roundMillis = in.signed();
    tooFew = (int) in.signed();
    resumeMillis = in.count();
    for (int keeper = 0; keeper < site.topology.size(); keeper++) {
      sentEnd[keeper] = in.count();
    }
  }
}
