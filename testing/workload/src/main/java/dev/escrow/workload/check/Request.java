package dev.escrow.workload.check;

import dev.escrow.api.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One ID of one account, and every attempt made with it. It is garbage as soon as the driver has no
 * more to send for it, so that a long run keeps nothing per request.
 */
public class Request {
  /** The {@code mintedAt} of a caller's own ID. */
  public static final int OWN_ID = -1;

  final int account;
  final int group;
  final int mintedAt;
  final Call call;

  /** For a capture or a release, the request that made its hold. */
  @Nullable Request hold;

  /** For a hold: whether it is known to have closed, or to have been refused. */
  boolean isOver;

  /** Whether it is among the {@link Doubts}. */
  boolean isGivenUp;

  /** Whether the audit's lookup, or the feeds, have told what it was charged in the end. */
  boolean isSettled;

  @Nullable Attempt latest;

  /** The largest amount that it is known to count for. */
  long countedUnits;

  /** The largest amount that any attempt has asked for. */
  long askedUnits;

  /**
   * Starts the history of an ID.
   *
   * @param call the purchase or redemption as first sent
   * @param mintedAt the site that the ID names or that keeps the hold, or {@link #OWN_ID}
   */
  public Request(int account, int group, int mintedAt, Call call) {
    this.account = account;
    this.group = group;
    this.mintedAt = mintedAt;
    this.call = call;
  }

  /** Makes this the capture or the release of that hold. */
  public final void closes(Request madeBy) {
    hold = madeBy;
  }

  /** Whether it makes, captures or releases a hold. */
  public final boolean isAboutHold() {
    return call.kind() == Call.Kind.HOLD || call.namesSite();
  }

  /** Whether it is a refund, a freeze or a freeze's end. Those have no ID of their own. */
  public final boolean isCorrection() {
    return call.kind() == Call.Kind.REFUND
        || call.kind() == Call.Kind.FREEZE
        || call.kind() == Call.Kind.UNFREEZE;
  }

  /** The call that finds what this redemption or withdrawal was charged. */
  public final Call lookup() {
    return call.kind() == Call.Kind.WITHDRAW
        ? Call.lookupWithdrawal(call.account(), call.id())
        : Call.lookup(call.account(), call.id());
  }

  public final int account() {
    return account;
  }

  public final int group() {
    return group;
  }

  public final Call call() {
    return call;
  }

  public final boolean isPurchase() {
    return call.kind() == Call.Kind.PURCHASE;
  }

  public final long countedUnits() {
    return countedUnits;
  }

  /**
   * The amounts that may count although no answer has said so: those of unresolved attempts for
   * more than any yes. A purchase is credited once, so any yes leaves no doubt about it.
   */
  public final List<Long> doubtfulUnits() {
    if (askedUnits == countedUnits || (isPurchase() && countedUnits > 0)) {
      return List.of();
    }
    List<Long> amounts = new ArrayList<>();
    for (Attempt attempt = latest; attempt != null; attempt = attempt.previous) {
      long units = attempt.call().units();
      if (!attempt.isFinal() && units > countedUnits && !amounts.contains(units)) {
        amounts.add(units);
      }
    }
    return amounts;
  }

  /**
   * The most that it may count for beyond what is known. An own ID that one site has refused may
   * still be open at another, so only a request with one outcome is settled by any final answer.
   */
  final long unitsInDoubt() {
    boolean hasOneOutcome = isAboutHold() || isCorrection();
    if (isSettled
        || (hasOneOutcome && earliest(Attempt::isFinal) != null)
        || (isPurchase() && countedUnits > 0)) {
      return 0;
    }
    long most = countedUnits;
    for (Attempt attempt = latest; attempt != null; attempt = attempt.previous) {
      if (attempt.call().units() > most && attempt.mayCount() && !attempt.isRuledOut()) {
        most = attempt.call().units();
      }
    }
    return most - countedUnits;
  }

  /** The part of that which would explain a refusal. A capture's units left with its hold. */
  final long unitsThatMayBeTaken() {
    return isGivenUp && !isPurchase() && !isCorrection() && hold == null ? unitsInDoubt() : 0;
  }

  /** The first attempt that passes the test, or null. */
  final @Nullable Attempt earliest(Predicate<Attempt> test) {
    Attempt earliest = null;
    for (Attempt attempt = latest; attempt != null; attempt = attempt.previous) {
      if (test.test(attempt)) {
        earliest = attempt;
      }
    }
    return earliest;
  }

  final boolean isMinted() {
    return mintedAt != OWN_ID;
  }

  /** Only a redemption with an own ID is decided wherever it is sent. */
  final boolean hasOneDecider() {
    return isMinted() || isPurchase();
  }

  /** When the first attempt that may have been charged was sent. */
  final long chargeableSinceNanos() {
    Attempt first = earliest(Attempt::mayCount);
    return first == null ? Long.MAX_VALUE : first.sentNanos;
  }
}
