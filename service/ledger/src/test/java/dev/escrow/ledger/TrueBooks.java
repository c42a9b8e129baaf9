package dev.escrow.ledger;

import static dev.escrow.ledger.Oracle.check;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Totals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** All that has really happened to one account, as only the {@link Oracle} can know it. */
final class TrueBooks {
  static final int SITES = 7;

  /** A charge of an own ID. */
  static final class Fact {
    final ChargeRecord charge;
    final long millis;
    final boolean afterFence;

    /** By voids and refunds together. */
    long returned;

    boolean isRefunded;

    Fact(ChargeRecord charge, long millis, boolean afterFence) {
      this.charge = charge;
      this.millis = millis;
      this.afterFence = afterFence;
    }

    long paid() {
      return charge.units() - returned;
    }

    boolean isAmong(int sites) {
      return (sites >> charge.payer() & 1) != 0;
    }

    /** Whether the members must honour it: it is their own, or one of them has a copy. */
    boolean isKnown(int lost, Set<ChargeRecord> copies) {
      return !isAmong(lost) || copies.contains(charge);
    }
  }

  /** In the order of true time. */
  final List<Fact> facts = new ArrayList<>();

  final long[] sold = new long[SITES];

  /** What each site has spent on minted IDs. */
  final long[] minted = new long[SITES];

  /** The rights that refunds have freed at each site, and the part of those under minted IDs. */
  final long[] freed = new long[SITES];

  final long[] freedOfMinted = new long[SITES];

  /** The rights that have arrived at each site from each other, less those that it sent there. */
  final long[][] received = new long[SITES][SITES];

  /** In {@link ChargeRecord#ORDER}. */
  private final Map<Key, List<Fact>> byId = new HashMap<>();

  void add(Fact fact) {
    facts.add(fact);
    List<Fact> same = byId.computeIfAbsent(fact.charge.id(), _ -> new ArrayList<>());
    same.add(fact);
    same.sort(Comparator.comparing(each -> each.charge, ChargeRecord.ORDER));
  }

  private List<Fact> of(Key id) {
    return byId.getOrDefault(id, List.of());
  }

  Fact factOf(ChargeRecord charge) {
    return of(charge.id()).stream()
        .filter(fact -> fact.charge.equals(charge))
        .findAny()
        .orElseThrow();
  }

  boolean hasCharge(Key id, int payer, long units) {
    return of(id).stream().anyMatch(it -> it.charge.payer() == payer && it.charge.units() == units);
  }

  boolean hasCharge(Key id, long units) {
    return of(id).stream().anyMatch(it -> it.charge.units() == units);
  }

  boolean isReuse(ChargeRecord charge) {
    return of(charge.id()).stream().anyMatch(fact -> !fact.charge.duplicates(charge));
  }

  long soldInAll() {
    return Arrays.stream(sold).sum();
  }

  /** Sales, and the rights that refunds have freed. */
  long creditedInAll() {
    return soldInAll() + Arrays.stream(freed).sum();
  }

  /** What has come back beyond the duplicates, once those are all void and if no site is lost. */
  long refundedInAll() {
    return Arrays.stream(freedOfMinted).sum()
        + facts.stream().mapToLong(fact -> fact.returned - covered(fact, 0, Set.of())).sum();
  }

  /** What the payers have yet to give back of these totals. No ID may have expired or been lost. */
  long unpaidOf(Map<Key, Long> refundTotals) {
    long unpaid = 0;
    for (var refund : refundTotals.entrySet()) {
      for (Fact fact : of(refund.getKey())) {
        long back = Math.max(fact.returned, covered(fact, 0, Set.of()));
        unpaid += Math.max(0, Math.min(refund.getValue(), fact.charge.units()) - back);
      }
    }
    return unpaid;
  }

  /** How much of the charge an earlier one has paid, in a run of known duplicates. */
  private long covered(Fact fact, int lost, Set<ChargeRecord> copies) {
    List<Fact> same = of(fact.charge.id());
    long most = 0;
    Fact link = fact;
    for (Fact earlier : same.subList(0, same.indexOf(fact)).reversed()) {
      if (earlier.charge.duplicates(link.charge) && earlier.isKnown(lost, copies)) {
        link = earlier;
        most = Math.max(most, earlier.charge.units());
      }
    }
    return Math.min(most, fact.charge.units());
  }

  /** What the other sites have had from these, less what they have sent them. */
  long netFrom(int lost) {
    long net = 0;
    for (int site = 0; site < SITES; site++) {
      for (int from = 0; from < SITES; from++) {
        net += (~lost >> site & lost >> from & 1) * received[site][from];
      }
    }
    return net;
  }

  /** What the other sites would hold once their transfers had arrived and duplicates come back. */
  long balance(int lost, Set<ChargeRecord> copies) {
    long sum = netFrom(lost);
    for (int site = 0; site < SITES; site++) {
      sum += (~lost >> site & 1) * (sold[site] + freedOfMinted[site] - minted[site]);
    }
    for (Fact fact : facts) {
      if (!fact.isAmong(lost) && fact.paid() > 0) {
        sum -= fact.charge.units() - Math.max(fact.returned, covered(fact, lost, copies));
      }
    }
    return sum;
  }

  /**
   * A request is a run of charges with no gap of over a window, and costs its largest charge less
   * its largest refund.
   */
  void checkNotOverspent(long heldEverywhere, TrueBilling billing) {
    long unspent =
        soldInAll()
            + Arrays.stream(freedOfMinted).sum()
            - Arrays.stream(minted).sum()
            - heldEverywhere;
    for (List<Fact> same : byId.values()) {
      long paid = 0;
      long most = 0;
      for (int i = 0; i < same.size(); i++) {
        Fact fact = same.get(i);
        paid += fact.paid();
        most = Math.max(most, fact.charge.units());
        if (i + 1 == same.size() || !fact.charge.duplicates(same.get(i + 1).charge)) {
          check(
              paid >= most - billing.mostAsked(fact.charge.id(), most),
              "overspent: a request is not paid for");
          unspent -= paid;
          paid = 0;
          most = 0;
        }
      }
    }
    check(unspent >= 0, "overspent: rights were made");
  }

  /** The second check goes by true time, and knows nothing of generations. */
  void checkNothingIsPaidTwice(int lost, Set<ChargeRecord> copies) {
    for (Fact fact : facts) {
      check(
          fact.isAmong(lost) || fact.returned >= covered(fact, lost, copies),
          "paid twice: a duplicate stayed");
      long paid = 0;
      long most = 0;
      for (Fact other : of(fact.charge.id())) {
        long seconds = Math.floorDiv(other.millis - fact.millis, 1000);
        if (seconds >= 0 && seconds < Topology.DEFAULT_RETENTION_SECONDS && !other.isAmong(lost)) {
          paid += other.paid();
          most = Math.max(most, other.charge.units());
        }
      }
      check(paid <= most, "paid twice: within one period");
      check(
          lost != 0 || fact.isRefunded || fact.returned == covered(fact, 0, copies),
          "books: an ID cost too little");
    }
  }

  /**
   * What a lost site's charges of own IDs cost, as far as the members have copies of them and its
   * totals can tell their generations apart.
   */
  long copiedCostOf(int site, int lost, Set<ChargeRecord> copies) {
    List<Fact> own = facts.stream().filter(fact -> fact.charge.payer() == site).toList();
    return own.stream()
        .filter(fact -> copies.contains(fact.charge))
        .filter(
            fact ->
                own.getLast().charge.generation() - fact.charge.generation() < Totals.MAX_UNSETTLED)
        .mapToLong(
            fact -> fact.charge.units() - Math.max(fact.returned, covered(fact, lost, copies)))
        .sum();
  }

  /** The most that a lost site can be held to have spent. */
  long mostSpentBy(int site, int lost, Set<ChargeRecord> copies) {
    long spent = minted[site];
    for (Fact fact : facts) {
      if (fact.charge.payer() == site) {
        spent +=
            fact.charge.units() - (fact.isKnown(lost, copies) ? covered(fact, lost, copies) : 0);
      }
    }
    return spent;
  }
}
