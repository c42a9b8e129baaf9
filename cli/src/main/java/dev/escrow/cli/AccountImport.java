package dev.escrow.cli;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.Reply;
import dev.escrow.archive.Balances.Line;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Imports one account's lines, given what its batch has bought already.
 *
 * <p>A batch's purchases are numbered for each account, so that they can be looked up. They must
 * all be among the lines, and then the other lines are bought under the free numbers, one at a
 * time. So the account never has more than one file gives it, however runs and files follow each
 * other.
 *
 * @param lines purchases, or else one debt. A line of 0 units buys nothing
 * @param wasUnfrozen whether the cluster is known to have had an unfreeze of it, and no freeze
 *     since
 * @param bySite makes a call at the site that is named
 * @param archived finds the event of the account's purchase with that ID
 */
record AccountImport(
    String batch,
    String account,
    List<Line> lines,
    boolean isFrozen,
    boolean wasUnfrozen,
    Function<Call, Reply> cluster,
    BiFunction<String, Call, Reply> bySite,
    Function<String, Optional<Event>> archived) {
  /** Release 1.0 sent an account's lines together, so a run that failed may have left holes. */
  private static final int FREE_NUMBERS_AT_THE_END = 3;

  /**
   * What became of the lines.
   *
   * @param owed units that the account could not pay, for which it is frozen
   * @param problem why the other lines have not counted
   * @param isLeftUnfrozen whether a rerun has found it unfrozen, though the file has it frozen
   */
  record Outcome(
      int counted,
      int replayed,
      long owed,
      Reply.@Nullable Problem problem,
      boolean isLeftUnfrozen) {
    Outcome(int counted, int replayed, long owed, Reply.@Nullable Problem problem) {
      this(counted, replayed, owed, problem, false);
    }

    static Outcome failed(Reply.Problem problem) {
      return new Outcome(0, 0, 0, problem);
    }
  }

  static String idPrefix(String batch) {
    return "import:" + batch + ":";
  }

  static AccountImport of(
      String batch,
      List<Line> lines,
      boolean wasUnfrozen,
      Function<Call, Reply> cluster,
      BiFunction<String, Call, Reply> bySite,
      Function<String, Optional<Event>> archived) {
    List<Line> units = lines.stream().filter(line -> !line.isFreeze()).toList();
    return new AccountImport(
        batch,
        lines.getFirst().account(),
        units,
        units.size() < lines.size(),
        wasUnfrozen,
        cluster,
        bySite,
        archived);
  }

  private Reply.@Nullable Problem order(Call freezeOrItsEnd) {
    Reply reply = cluster.apply(freezeOrItsEnd);
    return reply instanceof Reply.Freeze freeze && freeze.complete()
        ? null
        : problemOf(reply, "a site is out of reach");
  }

  Outcome run() {
    Map<Integer, Long> bought = new TreeMap<>();
    int last = lines.size() - 1;
    for (int number = 1; number <= last + FREE_NUMBERS_AT_THE_END; number++) {
      Reply reply = cluster.apply(Call.lookupPurchase(account(), idPrefix(batch) + number));
      if (reply instanceof Reply.Yes yes) {
        bought.put(number, yes.units());
        last = Math.max(last, number);
      } else if (reply instanceof Reply.Problem problem && problem.code() != Code.NOT_FOUND) {
        return Outcome.failed(problem);
      }
    }
    return isFrozen ? importFrozen(bought) : importUnits(bought);
  }

  /**
   * It is frozen before it gets its units. So once it has any, an unfreeze is later than this
   * batch's freeze, and must stand. An account that gets none has no other trace of the batch than
   * that unfreeze.
   */
  private Outcome importFrozen(Map<Integer, Long> bought) {
    boolean isRerun = !bought.isEmpty() || hasPaidItsDebt() || (wasUnfrozen && getsNothing(lines));
    Reply.Problem problem = isRerun ? null : order(Call.freeze(account));
    if (problem != null) {
      return Outcome.failed(problem);
    }
    Outcome units = lines.isEmpty() ? new Outcome(0, 0, 0, null) : importUnits(bought);
    boolean isLeftUnfrozen =
        isRerun
            && cluster.apply(Call.localBalance(account)) instanceof Reply.LocalBalance local
            && !local.frozen();
    return new Outcome(
        units.counted + (isRerun ? 0 : 1),
        units.replayed + (isRerun ? 1 : 0),
        units.owed,
        units.problem,
        isLeftUnfrozen);
  }

  static boolean getsNothing(List<Line> lines) {
    return lines.stream().allMatch(line -> line.units() == 0);
  }

  private boolean hasPaidItsDebt() {
    return lines.stream().anyMatch(line -> line.units() < 0)
        && cluster.apply(Call.lookupWithdrawal(account, debtId())) instanceof Reply.Yes;
  }

  private String debtId() {
    return idPrefix(batch) + "debt";
  }

  private Outcome importUnits(Map<Integer, Long> bought) {
    List<Line> left = new ArrayList<>(lines);
    left.removeIf(line -> line.units() == 0);
    for (var purchase : bought.entrySet()) {
      List<Line> alike = left.stream().filter(line -> line.units() == purchase.getValue()).toList();
      if (alike.isEmpty()) {
        return refusal(
            "this batch has bought %s for it from another file".formatted(bought.values()));
      }
      Optional<Line> match = choose(alike, purchase.getKey(), bought);
      if (match.isEmpty()) {
        return refusal(
            "no feed that this token can read tells which line of %s units has been bought"
                .formatted(purchase.getValue()));
      }
      left.remove(match.get());
    }
    return lines.getFirst().units() < 0 ? collect(-lines.getFirst().units()) : buy(left, bought);
  }

  /** A lookup tells no expiry, so only its event tells a purchase from another of that size. */
  private Optional<Line> choose(List<Line> alike, int number, Map<Integer, Long> bought) {
    long units = alike.getFirst().units();
    boolean areAllBought =
        bought.values().stream().filter(each -> each == units).count()
            >= lines.stream().filter(line -> line.units() == units).count();
    if (areAllBought || alike.stream().distinct().count() == 1) {
      return Optional.of(alike.getFirst());
    }
    return archived
        .apply(idPrefix(batch) + number)
        .flatMap(
            event ->
                alike.stream()
                    .filter(line -> millisOf(line.expiresAt()).equals(millisOf(event.expiresAt())))
                    .findFirst());
  }

  private static Optional<Instant> millisOf(@Nullable Instant time) {
    return Optional.ofNullable(time).map(exact -> exact.truncatedTo(ChronoUnit.MILLIS));
  }

  private Outcome buy(List<Line> left, Map<Integer, Long> bought) {
    int counted = 0;
    int number = 0;
    for (Line line : left) {
      do {
        number++;
      } while (bought.containsKey(number));
      Call purchase =
          Call.purchase(account(), idPrefix(batch) + number, line.units())
              .expiringAt(line.expiresAt());
      if (cluster.apply(purchase) instanceof Reply.Problem problem) {
        return new Outcome(counted, bought.size(), 0, problem);
      }
      counted++;
    }
    return new Outcome(counted, lines.size() - counted, 0, null);
  }

  /**
   * No balance can be negative, so a debt is withdrawn once the account has the units. It is frozen
   * until then, or the purchase that the archive lacked could be spent a second time.
   */
  private Outcome collect(long debt) {
    String id = debtId();
    Reply earlier = cluster.apply(Call.lookupWithdrawal(account(), id));
    if (earlier instanceof Reply.Yes yes && yes.units() != debt) {
      return refusal(
          "this batch has taken a debt of %s from it, from another file".formatted(yes.units()));
    }
    if (earlier instanceof Reply.Problem problem && problem.code() != Code.NOT_FOUND) {
      return Outcome.failed(problem);
    }
    // A withdrawal's ID is forgotten after the retention period, but the account's total is not.
    Reply books = cluster.apply(Call.balance(account()));
    if (!(books instanceof Reply.Balance balance)) {
      return Outcome.failed(problemOf(books, "its balance is incomplete"));
    }
    if (earlier instanceof Reply.Yes) {
      return isFrozen ? new Outcome(0, 1, 0, null) : finishUnfreezing(balance.held().keySet());
    }
    if (balance.withdrawn() >= debt) {
      return refusal(
          "its debt may be among the %s units withdrawn from it".formatted(balance.withdrawn()));
    }
    boolean canPay = balance.available() >= debt;
    if (canPay
        && cluster.apply(Call.withdraw(account(), id, debt)) instanceof Reply.Problem problem) {
      return Outcome.failed(problem);
    }
    Reply.Problem problem =
        order(canPay && !isFrozen ? Call.unfreeze(account) : Call.freeze(account));
    if (problem == null) {
      return canPay ? new Outcome(1, 0, 0, null) : new Outcome(0, 0, debt, null);
    }
    String state =
        canPay && !isFrozen ? "its debt is paid, but you must unfreeze it: " : "it is not frozen: ";
    return Outcome.failed(new Reply.Problem(problem.code(), state + problem.detail()));
  }

  /**
   * The run that took the debt may have broken off. An unfreeze that reached some sites is
   * finished. One that reached none cannot be told from a later freeze, which must stand.
   */
  private Outcome finishUnfreezing(Set<String> sites) {
    int frozen = 0;
    for (String site : sites) {
      Reply reply = bySite.apply(site, Call.localBalance(account));
      if (!(reply instanceof Reply.LocalBalance local)) {
        return Outcome.failed(problemOf(reply, site + " gave no balance"));
      }
      frozen += local.frozen() ? 1 : 0;
    }
    if (frozen == sites.size()) {
      return Outcome.failed(
          new Reply.Problem(
              Code.FROZEN, "its debt is paid; unfreeze it, unless it has been frozen on purpose"));
    }
    Reply.Problem problem = frozen == 0 ? null : order(Call.unfreeze(account));
    return problem == null ? new Outcome(0, 1, 0, null) : Outcome.failed(problem);
  }

  private static Reply.Problem problemOf(Reply reply, String otherwise) {
    return reply instanceof Reply.Problem problem
        ? problem
        : new Reply.Problem(Code.UNAVAILABLE, otherwise);
  }

  private static Outcome refusal(String reason) {
    return Outcome.failed(new Reply.Problem(Code.ID_REUSED, reason + ", so it is left as it is"));
  }
}
