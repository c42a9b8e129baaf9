package dev.escrow.server.door;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Round trips to the caller of one connection, on that connection's thread. Silence does not show
 * that a caller is still there, since the network may have lost its close. An echo does.
 *
 * <p>One probe is out at a time. It serves all the questions that were asked before it left.
 */
public final class Probes {
  private static final long SHORTEST_POLL_NANOS = MILLISECONDS.toNanos(1);
  private static final long LONGEST_POLL_NANOS = MILLISECONDS.toNanos(20);

  /** How a protocol gets an echo. */
  public interface Echo {
    /** Sends a probe, and tells whether it could. */
    boolean request();

    /** Whether the latest probe has been answered. */
    boolean hasCome();
  }

  private record Question(BooleanSupplier worthwhile, Consumer<Boolean> reply) {}

  private final ScheduledExecutorService thread;
  private final Echo echo;
  private final List<Question> probed = new ArrayList<>();
  private final List<Question> queued = new ArrayList<>();
  private boolean polling;
  private boolean out;
  private long sentNanos;

  public Probes(ScheduledExecutorService thread, Echo echo) {
    this.thread = thread;
    this.echo = echo;
  }

  /** Tells whether the caller answers a probe that leaves after now, while that is worthwhile. */
  void await(BooleanSupplier worthwhile, Consumer<Boolean> reply) {
    queued.add(new Question(worthwhile, reply));
    if (!polling) {
      polling = true;
      thread.execute(this::poll);
    }
  }

  private void poll() {
    if (out && echo.hasCome()) {
      out = false;
      answerAll(probed, true);
    }
    probed.removeIf(Probes::giveUpIfFutile);
    queued.removeIf(Probes::giveUpIfFutile);
    if (!out && !queued.isEmpty()) {
      out = echo.request();
      sentNanos = System.nanoTime();
      probed.addAll(queued);
      queued.clear();
      if (!out) {
        answerAll(probed, false);
      }
    }
    polling = !probed.isEmpty() || !queued.isEmpty();
    if (polling) {
      long outNanos = System.nanoTime() - sentNanos;
      long pauseNanos = Math.clamp(outNanos / 16, SHORTEST_POLL_NANOS, LONGEST_POLL_NANOS);
      var _ = thread.schedule(this::poll, pauseNanos, NANOSECONDS);
    }
  }

  private static boolean giveUpIfFutile(Question question) {
    boolean futile = !question.worthwhile.getAsBoolean();
    if (futile) {
      question.reply.accept(false);
    }
    return futile;
  }

  private static void answerAll(List<Question> questions, boolean echoed) {
    questions.forEach(question -> question.reply.accept(echoed));
    questions.clear();
  }
}
