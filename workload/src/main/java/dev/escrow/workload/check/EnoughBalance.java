package dev.escrow.workload.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds {@code insufficient} for N although the purchases acknowledged before it was sent, less
 * every other charged request sent before it returned, are at least N.
 *
 * <p>Most refusals are cleared at once by the charges already known. The rest become {@link
 * Suspects}, since requests still pending may yet turn out charged, and are judged when the run
 * ends.
 *
 * <p>Across a cut only what the site could have heard of counts. That leaves out far purchases and
 * far charges. A request that was pending as its site was cut off may have been granted units that
 * it never took. Those explain a refusal only as the cut begins, and only one that would have been
 * late had it waited to hear from that site.
 */
final class EnoughBalance {
  /** A redemption that asked across a link that was then cut, and got no yes. */
  private record Stranded(Attempt attempt, long sinceNanos) {}

  /** The promised 500 ms, less the commits and packets of four hops. */
  private static final long TRAVEL_NANOS = 350_000_000;

  private final int sites;
  private final Books books;
  private final Past past;
  private final Verdicts verdicts;
  private final BitSet suspected = new BitSet();
  private final Int2ObjectMap<Suspects> suspects = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<List<Attempt>> boughtWhileCutOff = new Int2ObjectOpenHashMap<>();
  private final List<Stranded> stranded = new ArrayList<>();

  /** By account and site, the charges made since the network took its present shape. */
  private Long2LongOpenHashMap chargedInCut = new Long2LongOpenHashMap();

  private long shapeNanos = Stretch.NEVER;

  EnoughBalance(int sites, Books books, Past past, Verdicts verdicts) {
    this.sites = sites;
    this.books = books;
    this.past = past;
    this.verdicts = verdicts;
  }

  void bought(Attempt yes) {
    if (past.mayFeelCutOff(yes.site(), yes)) {
      boughtWhileCutOff.computeIfAbsent(yes.request.account, a -> new ArrayList<>()).add(yes);
    }
  }

  void charged(Attempt attempt, long units) {
    int account = attempt.request.account;
    if (suspected.get(account)) {
      suspects.get(account).charge(attempt.request.chargeableSinceNanos(), units);
    }
    Stretch now = past.at(attempt.endedNanos);
    if (now.era.hasCut()
        && !attempt.hasSiblings()
        && attempt.sentNanos > now.reshapedNanos + Limits.PARTITIONED_NANOS) {
      chargedInCut(now).addTo(key(account, attempt.decidingSite()), units);
    }
  }

  /** A redemption that got {@code cut_off}, or no decision. */
  void unserved(Attempt attempt) {
    int site = attempt.decidingSite();
    if (attempt.request.stranded || !past.mayFeelCutOff(site, attempt)) {
      return;
    }
    Attempt before = attempt.previous;
    long sinceNanos = before == null || before.isFinal() ? attempt.sentNanos : before.sentNanos;
    long asked = 0;
    long lost = 0;
    for (Stretch s = past.at(sinceNanos); s != null; s = s.nextBy(attempt.endedNanos)) {
      lost |= s.era.outOfReach(site);
      for (int other = 0; other < sites; other++) {
        asked |= s.era.carries(site, other) ? 1L << other : 0;
      }
    }
    if ((asked & lost) != 0) {
      attempt.request.stranded = true;
      stranded.add(new Stranded(attempt, sinceNanos));
    }
  }

  void refused(Attempt refusal) {
    Request request = refusal.request;
    long others = books.redeemed(request.account) - request.countedUnits - unheardCharges(refusal);
    long spare = refusal.boughtWhenSent - others - refusal.call().units();
    if (spare >= 0) {
      suspected.set(request.account);
      suspects.computeIfAbsent(request.account, a -> new Suspects()).add(refusal, spare);
    }
  }

  /** Call once, when every charge is known. */
  void judge() {
    for (Stranded grant : stranded) {
      Attempt attempt = grant.attempt;
      Request request = attempt.request;
      boolean charged =
          request.countedUnits > 0 && request.chargeableSinceNanos() <= attempt.sentNanos;
      if (!charged && suspected.get(request.account)) {
        suspects
            .get(request.account)
            .tieUp(
                grant.sinceNanos,
                attempt.endedNanos + Limits.ADJUST_NANOS,
                attempt.call().units(),
                refusal -> couldNotWaitFor(attempt.decidingSite(), refusal));
      }
    }
    suspected.stream().forEach(account -> suspects.get(account).judge(this::judge));
  }

  /** Whether some site that the refusal had time to ask is too far from the winner's as well. */
  private boolean couldNotWaitFor(int winner, Attempt refusal) {
    Attempt first = refusal.request.earliest(a -> !(a.isFinal() && a.endedBefore(refusal)));
    long waitedNanos = refusal.endedNanos - (first == null ? refusal : first).sentNanos;
    waitedNanos -= past.usualRoundTripNanos(refusal.site(), refusal.decidingSite());
    for (int judge = 0; judge < sites; judge++) {
      if (past.usualRoundTripNanos(refusal.decidingSite(), judge) <= waitedNanos
          && waitedNanos + past.usualRoundTripNanos(judge, winner) > TRAVEL_NANOS) {
        return true;
      }
    }
    return false;
  }

  private void judge(Attempt refusal, long spare, long tiedUp) {
    long heardSpare = spare - unheardPurchases(refusal);
    if (heardSpare < 0) {
      verdicts.excuse(Excuse.PURCHASE_UNHEARD, refusal);
    } else if (heardSpare < tiedUp) {
      verdicts.excuse(Excuse.DECLINE_UNHEARD, refusal);
    } else {
      long left = heardSpare - tiedUp + refusal.call().units();
      verdicts.violation(Check.WRONG_REFUSAL, refusal, "insufficient with " + left + " left");
    }
  }

  private long unheardPurchases(Attempt refusal) {
    return boughtWhileCutOff.getOrDefault(refusal.request.account, List.of()).stream()
        .filter(yes -> yes.endedNanos <= refusal.sentNanos && !past.couldHaveHeard(yes, refusal))
        .mapToLong(yes -> yes.call().units())
        .sum();
  }

  private long unheardCharges(Attempt refusal) {
    Stretch now = past.at(refusal.endedNanos);
    long units = 0;
    for (int site = 0; site < sites && now.era.hasCut(); site++) {
      if (!Stretch.has(now.era.audible(refusal.decidingSite()), site)) {
        units += chargedInCut(now).get(key(refusal.request.account, site));
      }
    }
    return units;
  }

  private Long2LongOpenHashMap chargedInCut(Stretch now) {
    if (shapeNanos != now.reshapedNanos) {
      shapeNanos = now.reshapedNanos;
      chargedInCut = new Long2LongOpenHashMap();
    }
    return chargedInCut;
  }

  private long key(int account, int site) {
    return (long) account * sites + site;
  }
}
