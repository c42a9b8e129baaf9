package dev.escrow.workload.load;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Request;
import dev.escrow.workload.load.Dispatcher.Sent;
import dev.escrow.workload.model.Client;
import dev.escrow.workload.model.Draws;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Makes the calls before and after the load, which are retried until they are decided. They go as
 * fast as the cluster takes them: the number in flight grows while answers are prompt, and halves
 * when they are not.
 */
final class Errands {
  private static final int FEWEST_IN_FLIGHT = 64;
  private static final int MOST_IN_FLIGHT_OVER_ALL_SHARDS = 32_768;
  private static final long PROMPT_NANOS = 500_000_000;

  /**
   * One call to see through.
   *
   * @param timed whether its attempts are held to the contract's time limits
   * @param done gets the attempt that decided it, or the last one if patience ran out
   */
  record Errand(Request request, Call call, int site, boolean timed, Consumer<Attempt> done) {}

  private final Run run;
  private final Dispatcher dispatcher;
  private final long patienceNanos;
  private final int mostInFlight;
  private Iterator<Errand> waiting = Collections.emptyIterator();
  private int window = FEWEST_IN_FLIGHT;
  private int inFlight;
  private long narrowedNanos = Long.MIN_VALUE;

  Errands(Run run, long patienceNanos) {
    this.run = run;
    this.patienceNanos = patienceNanos;
    dispatcher = run.dispatcher();
    mostInFlight = Math.max(FEWEST_IN_FLIGHT, MOST_IN_FLIGHT_OVER_ALL_SHARDS / run.shard().count());
  }

  static boolean isDecided(Attempt attempt) {
    Reply reply = attempt.reply();
    return reply instanceof Reply.Problem problem
        ? !problem.code().unresolved()
        : reply != null && !isBehindABacklog(attempt);
  }

  static boolean isBehindABacklog(Attempt read) {
    return read.reply() instanceof Reply.PartialBalance partial && partial.totals().isPresent();
  }

  /** Sets the errands that {@link #startNext} works through, once the last are all started. */
  void queue(Iterator<Errand> errands) {
    waiting = errands;
  }

  boolean canStartNext() {
    return inFlight < window && waiting.hasNext();
  }

  void startNext() {
    start(waiting.next());
  }

  /** Starts an errand now, whatever else is in flight. */
  void start(Errand errand) {
    inFlight++;
    attempt(errand, 0, dispatcher.now() + patienceNanos);
  }

  boolean isIdle() {
    return inFlight == 0 && !waiting.hasNext();
  }

  private void attempt(Errand errand, int retries, long giveUpNanos) {
    long sentNanos = dispatcher.now();
    Consumer<Attempt> onEnd =
        attempt -> {
          if (errand.timed) {
            run.checker().time(attempt);
          }
          adjustWindow(isDecided(attempt), sentNanos);
          if (isDecided(attempt) || dispatcher.now() >= giveUpNanos) {
            inFlight--;
            errand.done.accept(attempt);
          } else {
            Client client = run.workload().client();
            long backoff =
                client.backoffNanos(retries, Draws.uniform(retries, errand.request.account()));
            dispatcher.after(backoff, () -> attempt(errand, retries + 1, giveUpNanos));
          }
        };
    dispatcher.send(new Sent(errand.request, errand.call, errand.site, Attempt.ANY_NODE, onEnd));
  }

  private void adjustWindow(boolean decided, long sentNanos) {
    if (decided && dispatcher.now() - sentNanos <= PROMPT_NANOS) {
      window = Math.min(mostInFlight, window + 1);
    } else if (sentNanos > narrowedNanos) {
      narrowedNanos = dispatcher.now();
      window = Math.max(FEWEST_IN_FLIGHT, window / 2);
    }
  }
}
