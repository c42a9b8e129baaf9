package dev.escrow.workload.check;

import dev.escrow.api.Code;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Judges the answers to holds, captures and releases, and enters what they show in the books. */
final class HoldAnswers {
  private final Books books;
  private final Verdicts verdicts;
  private final Overspent overspent;
  private final EnoughBalance enoughBalance;
  private final WrongRefusal wrongRefusal;

  HoldAnswers(
      Books books,
      Verdicts verdicts,
      Overspent overspent,
      EnoughBalance enoughBalance,
      WrongRefusal wrongRefusal) {
    this.books = books;
    this.verdicts = verdicts;
    this.overspent = overspent;
    this.enoughBalance = enoughBalance;
    this.wrongRefusal = wrongRefusal;
  }

  void ended(Attempt attempt) {
    Request hold = attempt.request.hold;
    Attempt earlier = attempt.request.earliest(other -> other.isFinal() && !other.equals(attempt));
    if (attempt.reply instanceof Reply.Hold answer && earlier != null && !answer.replayed()) {
      verdicts.violation(Check.LOST, attempt, "a call that had its answer counted afresh");
    }
    if (hold == null) {
      held(attempt, earlier == null);
    } else if (attempt.isFinal() || attempt.got(Code.NOT_FOUND) || attempt.got(Code.EXCEEDS)) {
      closed(attempt, hold, earlier == null && attempt.isFinal());
    }
  }

  private void held(Attempt attempt, boolean isFirstAnswer) {
    if (attempt.reply instanceof Reply.Hold answer) {
      if (answer.units() != attempt.call().units()) {
        verdicts.violation(Check.LOST, attempt, "a hold has other units than were asked for");
      } else if (isFirstAnswer && answer.state() != HoldState.OPEN) {
        requireTimedOut(attempt, attempt.request, answer.state());
      }
      if (isFirstAnswer) {
        books.reserve(attempt.request.account, attempt.call().units());
        enoughBalance.charged(attempt, attempt.call().units());
      }
    } else if (attempt.isRefusal() && !isFirstAnswer) {
      verdicts.violation(Check.LOST, attempt, "a hold that had a yes was refused");
    } else if (attempt.isRefusal()) {
      wrongRefusal.refused(attempt);
    }
  }

  /** The units of a release are 0, and so are those that it must show as captured. */
  private void closed(Attempt attempt, Request hold, boolean isFirstAnswer) {
    long units = attempt.call().units();
    HoldState wanted = units > 0 ? HoldState.CAPTURED : HoldState.RELEASED;
    long captured = 0;
    if (attempt.reply instanceof Reply.Hold answer && answer.state() == wanted) {
      captured = units;
      if (answer.captured() != units) {
        verdicts.violation(
            answer.captured() > units ? Check.CHARGED_TWICE : Check.LOST,
            attempt,
            "a hold was captured for other units");
      }
    } else if (attempt.request.countedUnits > 0) {
      verdicts.violation(Check.LOST, attempt, "a capture that had a yes does not replay");
    } else {
      requireTimedOut(attempt, hold, stateIn(attempt.reply));
    }
    if (isFirstAnswer) {
      books.close(hold.account, hold.call.units(), captured);
      if (books.count(attempt.request, captured) > 0) {
        overspent.charged(attempt);
      }
    }
  }

  private static @Nullable HoldState stateIn(@Nullable Reply reply) {
    if (reply instanceof Reply.Hold hold) {
      return hold.state();
    }
    return reply instanceof Reply.Problem problem ? problem.state() : null;
  }

  /** Only its timeout can close a hold that its caller has not closed. */
  private void requireTimedOut(Attempt attempt, Request hold, @Nullable HoldState state) {
    long openNanos = attempt.endedNanos - hold.chargeableSinceNanos();
    if (state != HoldState.TIMED_OUT) {
      verdicts.violation(Check.LOST, attempt, "a hold is not as its caller left it");
    } else if (openNanos < TimeUnit.SECONDS.toNanos(hold.call.timeoutSeconds())) {
      verdicts.violation(Check.LOST, attempt, "a hold timed out early");
    }
  }
}
