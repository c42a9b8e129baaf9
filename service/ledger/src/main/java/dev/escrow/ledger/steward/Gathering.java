package dev.escrow.ledger.steward;

import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Race;
import dev.escrow.ledger.model.Message.Yield;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Pays an account's waiting claims from its pool, and recalls the rights that the pool lacks.
 *
 * <p>All gathering ends in one pool, so racers can never each hold half of what either needs. The
 * pool serves claims by earliest deadline, and each claim has every holder asked for all of the
 * shortfall. So by its deadline a claim is paid, or every holder has given all that it had. Nothing
 * is recalled for a claim that all of the account's rights could not pay.
 *
 * <p>A grant for an ID that is charged elsewhere is safe, but its units are out of use until the
 * duplicate has been voided, and meanwhile no claim for them can be paid or refused. So a claim
 * waits briefly for news of such a charge. See journal/duplicate-grants.md.
 */
final class Gathering {
  /** The promised 500 ms, less the commits on a refusal's way. */
  private static final long LOSERS_PATIENCE_MILLIS = 460;

  /** What an attempt has in common with its retries at the same site. */
  private record Retried(Key id, int site, long units) {}

  private final LedgerContext site;
  private final Placement placement;
  private final Claims claims;

  Gathering(LedgerContext site, Placement placement, Claims claims) {
    this.site = site;
    this.placement = placement;
    this.claims = claims;
  }

  /**
   * Returns the units that the claims left waiting are gathering.
   *
   * @param whole whether to look behind the line's {@linkplain ClaimQueue#FRONT front}
   * @param leastLeft the size of the line at which to stop
   */
  long serve(Book book, ClaimQueue line, boolean whole, int leastLeft) {
    line.coverUpTo(book.rights());
    serveOwnSiteFirst(book, line);
    int depth = whole && book.pool() > 0 ? Integer.MAX_VALUE : ClaimQueue.FRONT;
    long gathering;
    int covered;
    List<Claim> racing = new ArrayList<>();
    // A grant can leave a claim uncovered that was passed over, which frees rights for others.
    do {
      covered = line.coveredCount();
      racing.clear();
      gathering = pass(book, line, depth, leastLeft, racing);
      depth = ClaimQueue.FRONT;
    } while (line.coveredCount() < covered && coverMore(book, line));
    int newRacers = line.coveredCount() > ClaimQueue.FRONT ? line.newAskers : 0;
    for (Claim claim : racing) {
      newRacers |= claim.announced ? 0 : 1 << claim.site();
      claim.announced = true;
    }
    recall(book, line, gathering - book.pool());
    announce(book, newRacers);
    askToYield(book, line);
    return gathering;
  }

  /** Returns whether any claim is now covered. */
  private static boolean coverMore(Book book, ClaimQueue line) {
    line.coverUpTo(book.rights());
    return line.coveredCount() > 0;
  }

  /** Grants in order what the pool can pay, and lists the claims that it gathers for instead. */
  private long pass(Book book, ClaimQueue line, int depth, int leastLeft, List<Claim> racing) {
    long rights = book.rights();
    long reachable = book.within(site.upSites());
    long gathering = 0;
    List<Claim> passedOver = new ArrayList<>();
    int beingCompared = 0;
    Set<Retried> gatheredFor = new HashSet<>();
    for (Claim claim = line.first();
        claim != null && passedOver.size() - beingCompared < depth;
        claim = line.after(claim)) {
      // The next entry would not come back to a claim that is behind the front.
      if (line.size() <= leastLeft && passedOver.size() - beingCompared < ClaimQueue.FRONT) {
        break;
      }
      boolean awaitsIndex = isBeingCompared(claim);
      if (claim.units > rights) {
        line.setCovered(claim, false);
      } else if (followsAGrant(claim)) {
        passedOver.add(claim);
      } else if (!awaitsIndex && claim.units <= book.pool() - gathering) {
        grant(book, claim);
        rights -= claim.units;
        reachable -= claim.units;
      } else {
        passedOver.add(claim);
        beingCompared += awaitsIndex ? 1 : 0;
        line.awaitsIndex |= awaitsIndex;
        if (claim.units <= reachable
            && gatheredFor.add(new Retried(claim.id, claim.site(), claim.units))) {
          gathering = Units.addWants(gathering, claim.units);
          racing.add(claim);
        }
      }
    }
    // The claims that were not examined must not wait for their turn before rights are fetched.
    return passedOver.size() < line.coveredCount()
        ? Units.addWants(gathering, line.unitsBehind(passedOver))
        : gathering;
  }

  /** The pool is local rights for this site's own callers, so they never wait for the index. */
  private boolean isBeingCompared(Claim claim) {
    return claim.site() != site.self && claims.isBeingCompared(claim);
  }

  /**
   * Whether the claim should wait to replay the charge of an open grant. It must if that is on its
   * way to the same site, which charges an ID once and so could not spend a second grant.
   */
  private boolean followsAGrant(Claim claim) {
    // A referred claim has most likely been answered already, and its withdrawal is on its way.
    long patienceMillis = (claim.referred ? 2 : 1) * LOSERS_PATIENCE_MILLIS;
    boolean hasTime = site.nowMillis - claim.dueMillis < patienceMillis;
    for (Claim grant : claims.grants.ofId(claim.id)) {
      boolean inReach = grant.site() == claim.site() || site.view.up(grant.site());
      if (inReach && (!grant.confirmed || hasTime)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Once all that remains is in the pool, the order only decides who wins. A winner at this site
   * confirms at once, whereas a loser here would have to wait for a round trip.
   */
  private void serveOwnSiteFirst(Book book, ClaimQueue line) {
    Claim claim = book.rights() <= book.pool() ? line.first() : null;
    for (int seen = 0; claim != null && book.pool() > 0 && seen < ClaimQueue.FRONT; seen++) {
      if (claim.site() == site.self
          && claim.confirmsMillis == 0
          && claim.units <= book.pool()
          && !followsAGrant(claim)) {
        grant(book, claim);
      }
      claim = line.after(claim);
    }
  }

  private void grant(Book book, Claim claim) {
    claims.grant(book, claim);
    placement.granted(book, claim.site(), claim.units);
  }

  private void recall(Book book, ClaimQueue line, long shortfall) {
    for (int holder = 0; shortfall > 0 && holder < book.sites(); holder++) {
      long more = Math.min(shortfall, book.out(holder)) - line.recalled[holder];
      if (more > 0 && book.reachable(holder)) {
        line.recalled[holder] += more;
        book.recall(holder, more);
        long backMillis = site.nowMillis + site.topology.rttMillis(site.self, holder);
        site.rushIfFar(holder, backMillis - requireNonNull(line.first()).dueMillis);
      }
    }
  }

  /**
   * Any site may beat these to the units with an ask that has yet to arrive, and by then it would
   * be too late to have it bound. So each is told now, if its confirmation could come too late.
   */
  private void announce(Book book, int racers) {
    for (int other = 0; racers != 0 && other < site.topology.size(); other++) {
      boolean mustBind = false;
      for (int rest = racers & ~(1 << other); rest != 0; rest &= rest - 1) {
        mustBind |= needsPromise(book, Integer.numberOfTrailingZeros(rest), other);
      }
      if (mustBind && other != site.self && site.view.up(other)) {
        site.send(other, new Race(book.account));
        site.streams.rush(other, 0);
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

  /**
   * Asks a stale winner to give way, if a claim that it has beaten would be refused too late.
   * Another site is asked only in a race of two, since any other loser would then have to wait for
   * the units to come back and for their new winner's confirmation too.
   */
  private void askToYield(Book book, ClaimQueue line) {
    List<Claim> stale = claims.grants.stale(book.account);
    if (stale.isEmpty()) {
      return;
    }
    boolean ofTwo = line.size() == 1 && claims.grants.hasOneUnconfirmed(book.account);
    long rights = book.rights();
    for (Claim beaten : line.nearlyCovered()) {
      for (Claim won : stale) {
        long yieldsMillis = site.nowMillis + site.topology.rttMillis(site.self, won.site());
        if (won.mayYield()
            && beaten.units - rights <= won.units
            && beaten.site() != won.site()
            && (won.site() == site.self || ofTwo)
            && won.confirmsMillis - beaten.dueMillis > LOSERS_PATIENCE_MILLIS
            && won.confirmsMillis > yieldsMillis) {
          won.yielded = true;
          claims.uncount(won);
          site.send(won.site(), new Yield(won.asker.ticket()));
          site.rushIfFar(won.site(), site.nowMillis - beaten.dueMillis);
          break;
        }
      }
    }
  }
}
