package dev.escrow.ledger;

import static dev.escrow.ledger.Oracle.check;

import dev.escrow.ledger.TrueBooks.Fact;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What callers have asked of one account's refunds, withdrawals and freeze. It judges the answers.
 */
final class TrueBilling {
  private static final class Refund {
    final int site;
    final Request.Refund request;
    @Nullable Answer answer;
    boolean isOrdered;

    Refund(int site, Request.Refund request) {
      this.site = site;
      this.request = request;
    }

    /** An undecided call may count. So may one that met only a charge which it could not refund. */
    boolean mayCount() {
      return !(answer instanceof No no) || no == No.UNDECIDED || no == No.NOT_REFUNDABLE;
    }
  }

  private final Consumer<String> count;
  private final Map<Key, List<Refund>> refunds = new HashMap<>();
  private final Map<Key, Long> freed = new HashMap<>();
  private final Map<Key, Long> acknowledged = new HashMap<>();
  private final Map<Key, Long> mintedCharges = new HashMap<>();
  private final Map<Key, Long> acknowledgedTotals = new HashMap<>();
  private final Set<Key> withdrawals = new HashSet<>();

  /** The open calls about the freeze, and whether each has overlapped an opposite one. */
  private final IdentityHashMap<Request.Freeze, Boolean> freezes = new IdentityHashMap<>();

  // The sites that are promised to be frozen, and to be unfrozen, a bit each.
  private int frozenSites;
  private int unfrozenSites = ~0;

  TrueBilling(Consumer<String> count) {
    this.count = count;
  }

  private List<Refund> refundsOf(Key id) {
    return refunds.computeIfAbsent(id, _ -> new ArrayList<>());
  }

  void onCall(int site, Request request) {
    if (request instanceof Request.Refund refund) {
      refundsOf(refund.id().key()).add(new Refund(site, refund));
    } else if (request instanceof Request.Redeem redeem && redeem.withdrawal()) {
      withdrawals.add(redeem.id().key());
    } else if (request instanceof Request.Freeze freeze) {
      freezes.replaceAll((other, raced) -> raced || other.frozen() != freeze.frozen());
      freezes.put(
          freeze, freezes.keySet().stream().anyMatch(other -> other.frozen() != freeze.frozen()));
      frozenSites &= freeze.frozen() ? ~0 : 0;
      unfrozenSites &= freeze.frozen() ? 0 : ~0;
    }
  }

  boolean isFrozen(int site) {
    return (frozenSites >> site & 1) != 0;
  }

  void onMintedCharge(Key id, long units) {
    mintedCharges.put(id, units);
  }

  @SuppressWarnings("ReferenceEquality")
  void onOrdered(Request.Refund request) {
    refundsOf(request.id().key()).forEach(each -> each.isOrdered |= each.request == request);
  }

  void onFreed(Key id, long units) {
    freed.merge(id, units, Long::sum);
    Long charged = mintedCharges.get(id);
    check(
        charged == null || freedOf(id) <= mostAsked(id, charged),
        "overspent: a minted ID is refunded too much");
    count.accept(charged == null ? "own IDs refunded" : "minted IDs refunded");
  }

  long freedOf(Key id) {
    return freed.getOrDefault(id, 0L);
  }

  /** The highest total that may count for a charge of so many units. */
  long mostAsked(Key id, long charged) {
    return refundsOf(id).stream()
        .filter(Refund::mayCount)
        .mapToLong(each -> each.request.totalUnits())
        .filter(total -> total <= charged)
        .max()
        .orElse(0);
  }

  /** Returns how many more refunded units a caller may now count on. */
  @SuppressWarnings("ReferenceEquality")
  long judge(Request.Refund request, Answer answer) {
    Key id = request.id().key();
    refundsOf(id).stream()
        .filter(each -> each.request == request)
        .forEach(each -> each.answer = answer);
    long charged = mintedCharges.getOrDefault(id, 0L);
    check(
        answer != No.EXCEEDS_CHARGE || request.totalUnits() > charged,
        "wrong refusal: the charge covers the refund");
    if (!(answer instanceof Answer.Refunded yes)) {
      return 0;
    }
    long most = mostAsked(id, Long.MAX_VALUE);
    check(
        yes.totalUnits() >= request.totalUnits() && yes.totalUnits() <= most,
        "wrong answer: nobody asked for that total");
    check(
        !request.id().minted() || freedOf(id) >= yes.totalUnits(),
        "lost: a refund has freed too little");
    count.accept(yes.complete() ? "complete refunds" : "incomplete refunds");
    if (!request.id().minted()) {
      acknowledgedTotals.merge(id, request.totalUnits(), Math::max);
    }
    if (!yes.complete() || request.totalUnits() < most) {
      return 0;
    }
    long before = acknowledged.getOrDefault(id, 0L);
    acknowledged.put(id, freedOf(id));
    return freedOf(id) - before;
  }

  /** By own ID, the highest total that has had a yes. */
  Map<Key, Long> acknowledgedTotals() {
    return Map.copyOf(acknowledgedTotals);
  }

  void judge(Request.Freeze request, Answer answer) {
    if (Boolean.FALSE.equals(freezes.remove(request)) && answer instanceof Answer.Applied applied) {
      frozenSites |= request.frozen() ? applied.sites() : 0;
      unfrozenSites |= request.frozen() ? 0 : applied.sites();
    }
  }

  /**
   * @param wasFrozen whether its site was promised to be frozen as the call began
   */
  void judge(int site, Request.Redeem request, Answer answer, boolean wasFrozen) {
    boolean isFresh = answer instanceof Answer.Yes yes && !yes.replayed();
    check(
        !isFresh || !wasFrozen || request.withdrawal(), "wrong answer: a frozen account has spent");
    if (answer == No.FROZEN) {
      check(
          !request.withdrawal() && (unfrozenSites >> site & 1) == 0,
          "wrong refusal: no freeze applies");
      count.accept("refusals as frozen");
    }
  }

  /**
   * Each own ID's refund counts once, whether it was paid or written off. Only an incomplete call
   * at a lost site may have been lost, and only together with a witness. No ID may have expired.
   *
   * @param refunded the part of the balance's refunds that is own IDs'
   */
  void checkAfterFences(int lost, long refunded) {
    long least = 0;
    long most = 0;
    for (List<Refund> calls : refunds.values()) {
      List<Refund> own = calls.stream().filter(call -> !call.request.id().minted()).toList();
      check(
          own.stream().noneMatch(call -> call.answer == No.NOT_REFUNDABLE),
          "wrong refusal: a refund has expired within its period");
      least +=
          highest(
              own,
              call ->
                  (call.answer instanceof Answer.Refunded yes
                          && (yes.complete()
                              || Integer.bitCount(lost) == 1
                              || (lost >> call.site & 1) == 0))
                      || (call.answer == No.UNDECIDED
                          && call.isOrdered
                          && (lost >> call.site & 1) == 0));
      most +=
          highest(
              own,
              call -> !(call.answer instanceof No no) || (no == No.UNDECIDED && call.isOrdered));
    }
    check(refunded >= least, "lost: a refund is neither given back nor written off");
    check(refunded <= most, "books: a refund counts twice");
    if (least > 0) {
      count.accept(
          least == most
              ? "refunds checked exactly after a fence"
              : "refunds bounded after a fence");
    }
  }

  private static long highest(List<Refund> calls, Predicate<Refund> which) {
    return calls.stream()
        .filter(which)
        .mapToLong(call -> call.request.totalUnits())
        .max()
        .orElse(0);
  }

  /**
   * Where no site was lost and each ID had one use, it costs its largest charge less its refund.
   */
  void checkAtRest(List<Fact> facts, Answer.Balance balance) {
    long withdrawn = withdrawals.stream().mapToLong(id -> mintedCharges.getOrDefault(id, 0L)).sum();
    for (List<Fact> same :
        facts.stream().collect(Collectors.groupingBy(fact -> fact.charge.id())).values()) {
      Key id = same.getFirst().charge.id();
      long paid = same.stream().mapToLong(Fact::paid).sum();
      withdrawn += withdrawals.contains(id) ? paid : 0;
      if (same.stream()
          .allMatch(one -> same.stream().allMatch(other -> one.charge.duplicates(other.charge)))) {
        long largest = same.stream().mapToLong(fact -> fact.charge.units()).max().orElseThrow();
        for (Refund refund : refundsOf(id)) {
          check(
              !(refund.answer instanceof Answer.Refunded)
                  || paid <= largest - refund.request.totalUnits(),
              "lost: a refund has not come off its ID's cost");
        }
      }
    }
    check(balance.withdrawn() == withdrawn, "books: the balance does not state what was withdrawn");
  }
}
