package dev.escrow.workload.check;

import dev.escrow.workload.check.Suspects.Unexplained;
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
 * <p>A hold counts as a charge of all its units, and what its close frees counts as a purchase.
 *
 * <p>Most refusals are cleared at once by the charges already known. The rest become {@link
 * Suspects}, since requests still pending may yet turn out charged, and are judged when the run
 * ends. One that only a request in doubt would explain is then counted apart.
 *
 * <p>Across a cut only what the site could have heard of counts. That leaves out far purchases and
 * far charges.
 */
final class EnoughBalance {
  private final int sites;
  private final Books books;
  private final Doubts doubts;
  private final Past past;
  private final Verdicts verdicts;
  private final BitSet suspected = new BitSet();
  private final Int2ObjectMap<Suspects> suspects = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<List<Attempt>> boughtWhileCutOff = new Int2ObjectOpenHashMap<>();

  /** By account and site, the charges made since the network took its present shape. */
  private Long2LongOpenHashMap chargedInCut = new Long2LongOpenHashMap();

  private long shapeNanos = Stretch.NEVER;

  EnoughBalance(int sites, Books books, Doubts doubts, Past past, Verdicts verdicts) {
    this.sites = sites;
    this.books = books;
    this.doubts = doubts;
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
    explainBy(attempt.request, units);
    Stretch now = past.at(attempt.endedNanos);
    if (now.era.hasCut()
        && !attempt.hasSiblings()
        && attempt.sentNanos > now.reshapedNanos + Limits.PARTITIONED_NANOS) {
      chargedInCut(now).addTo(key(account, attempt.decidingSite()), units);
    }
  }

  /** Counts the units against the refusals that returned after the request was sent. */
  void explainBy(Request request, long units) {
    if (suspected.get(request.account)) {
      suspects.get(request.account).charge(request.chargeableSinceNanos(), units);
    }
  }

  void refused(Attempt refusal) {
    Request request = refusal.request;
    long others =
        books.redeemed(request.account)
            + books.setAside(request.account)
            - request.countedUnits
            - unheardCharges(refusal);
    long spare = refusal.boughtWhenSent - others - refusal.call().units();
    if (spare >= 0) {
      suspected.set(request.account);
      suspects.computeIfAbsent(request.account, a -> new Suspects()).add(refusal, spare);
    }
  }

  /** The requests in doubt that may have taken units, of the accounts with a doubtful refusal. */
  List<Request> doubtsBehindRefusals() {
    return suspected.stream()
        .filter(account -> unexplained(account).stream().anyMatch(this::isDoubtful))
        .mapToObj(doubts::requestsOf)
        .flatMap(List::stream)
        .filter(request -> request.unitsThatMayBeTaken() > 0)
        .toList();
  }

  /** Call once, when every charge is known or is among the doubts. */
  void judge() {
    suspected.stream().forEach(account -> unexplained(account).forEach(this::judge));
  }

  private List<Unexplained> unexplained(int account) {
    return suspects.get(account).unexplained(doubts.requestsOf(account));
  }

  private void judge(Unexplained suspect) {
    Attempt refusal = suspect.refusal();
    long spare = heardSpare(suspect);
    long left = spare + refusal.call().units();
    if (spare < 0) {
      verdicts.excuse(Excuse.PURCHASE_UNHEARD, refusal);
    } else if (isDoubtful(suspect)) {
      String why = "insufficient, which is wrong unless requests in doubt took the last " + left;
      verdicts.violation(Check.DOUBTFUL_REFUSAL, refusal, why);
    } else {
      String why = "insufficient with " + (left - suspect.inDoubt()) + " left";
      verdicts.violation(Check.WRONG_REFUSAL, refusal, why);
    }
  }

  private boolean isDoubtful(Unexplained suspect) {
    long spare = heardSpare(suspect);
    return spare >= 0 && spare < suspect.inDoubt();
  }

  private long heardSpare(Unexplained suspect) {
    return suspect.spare() - unheardPurchases(suspect.refusal());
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
