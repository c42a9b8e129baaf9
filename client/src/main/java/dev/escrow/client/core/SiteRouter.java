package dev.escrow.client.core;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the sites that a call goes to. A call that only one site can decide goes there. Any other
 * starts at the home site, and moves on to the next, with the same ID, while it gets no decision.
 *
 * <p>Calls that keep failing stay open until their deadlines, and could take all of a client's
 * room. So an account's new calls are turned away while its failing ones take more room than is
 * left.
 */
public final class SiteRouter {
  /** An account with no more failing calls than this is never turned away for them. */
  private static final int FEW_FAILING = 16;

  private static final Reply TOO_MANY_FAILING =
      new Reply.Problem(Code.OVERLOADED, "this client is retrying too many calls of this account");

  private static final Reply NOT_CANCELLED_EVERYWHERE =
      new Reply.Problem(
          Code.UNAVAILABLE, "some site has yet to cancel this ID; send the cancel again");

  private final Map<String, Retrier> byName;
  private final List<Retrier> inOrder;
  private final String homeName;
  private final Timers timers;
  private final long turnNanos;
  private final int maxOpenCalls;
  private boolean closed;
  private int closedSites;

  /**
   * @param sites in order, from the home site
   * @param turnNanos how long each site gets
   */
  public SiteRouter(Map<String, Retrier> sites, Timers timers, long turnNanos, int maxOpenCalls) {
    byName = Map.copyOf(sites);
    inOrder = List.copyOf(sites.values());
    homeName = sites.keySet().iterator().next();
    this.timers = timers;
    this.turnNanos = turnNanos;
    this.maxOpenCalls = maxOpenCalls;
  }

  /** Gives {@code done} one reply, as {@link Retrier#call} does. */
  public void call(Call call, long deadlineNanos, Consumer<Reply> done) {
    String decider = inOrder.size() == 1 ? homeName : onlyDecider(call);
    if (isOverItsShare(call.account())) {
      done.accept(TOO_MANY_FAILING);
    } else if (decider == null && call.kind() == Call.Kind.CANCEL) {
      cancelAt(new ArrayDeque<>(inOrder), call, deadlineNanos, done);
    } else if (decider == null) {
      takeTurn(0, call, deadlineNanos, done);
    } else {
      byName.getOrDefault(decider, inOrder.get(0)).call(call, deadlineNanos, done);
    }
  }

  /** See {@link Retrier#close}. */
  public void close(Runnable whenClosed) {
    closed = true;
    for (Retrier site : inOrder) {
      site.close(
          () -> {
            if (++closedSites == inOrder.size()) {
              whenClosed.run();
            }
          });
    }
  }

  private boolean isOverItsShare(String account) {
    int failing = 0;
    int room = maxOpenCalls;
    for (Retrier site : inOrder) {
      failing += site.failingCalls(account);
      room -= site.openCalls();
    }
    return failing > Math.max(FEW_FAILING, room);
  }

  private @Nullable String onlyDecider(Call call) {
    if (call.namesSite()) {
      return call.site();
    }
    if (call.kind() == Call.Kind.LOCAL_BALANCE) {
      return homeName;
    }
    MintedId minted = MintedId.parse(call.id());
    return minted == null ? null : minted.site();
  }

  /** An own ID is cancelled only once every site has said so. Any site's yes ends the call. */
  private void cancelAt(Deque<Retrier> left, Call call, long deadlineNanos, Consumer<Reply> done) {
    Retrier site = left.removeFirst();
    Consumer<Reply> judge =
        reply -> {
          boolean isCancelled = reply instanceof Reply.Cancellation outcome && outcome.cancelled();
          boolean isUndecided =
              reply instanceof Reply.Problem problem && problem.code().unresolved();
          if (isUndecided) {
            left.addLast(site);
          }
          if (left.isEmpty() || !(isCancelled || isUndecided)) {
            done.accept(reply);
          } else if (hasTimeUntil(deadlineNanos)) {
            cancelAt(left, call, deadlineNanos, done);
          } else {
            done.accept(NOT_CANCELLED_EVERYWHERE);
          }
        };
    site.call(call, endOfTurnNanos(deadlineNanos), judge);
  }

  private boolean hasTimeUntil(long deadlineNanos) {
    return !closed && deadlineNanos - timers.nanos() > 0;
  }

  private long endOfTurnNanos(long deadlineNanos) {
    long nowNanos = timers.nanos();
    return nowNanos + Math.min(turnNanos, deadlineNanos - nowNanos);
  }

  private void takeTurn(int turn, Call call, long deadlineNanos, Consumer<Reply> done) {
    Consumer<Reply> judge =
        reply -> {
          if (!(reply instanceof Reply.Problem problem)) {
            done.accept(reply);
          } else if (problem.code().unresolved() && hasTimeUntil(deadlineNanos)) {
            takeTurn(turn + 1, call, deadlineNanos, done);
          } else {
            done.accept(turn > 0 && call.writes() ? stillUndecided(problem) : problem);
          }
        };
    inOrder.get(turn % inOrder.size()).call(call, endOfTurnNanos(deadlineNanos), judge);
  }

  /** A refusal covers only its own site's attempts, and an earlier site may have charged the ID. */
  private static Reply stillUndecided(Reply.Problem last) {
    return new Reply.Problem(
        Code.UNAVAILABLE,
        "one site gave no decision, and another said " + last.code().text() + ": " + last.detail());
  }
}
