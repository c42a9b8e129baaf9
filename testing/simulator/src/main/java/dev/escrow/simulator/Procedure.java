package dev.escrow.simulator;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.workload.model.Workload;
import dev.escrow.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Steps that are taken one after another in virtual time, while the rest of the run goes on. */
final class Procedure {
  private static final long POLL_NANOS = 20_000_000;
  private static final long RESEND_NANOS = 400_000_000;

  /** No step takes this long in a cluster that works, since the faults are over much sooner. */
  private static final long PATIENCE_NANOS = 40_000_000_000L;

  /**
   * A call or an order that is safe to repeat.
   *
   * @param send sends it once, and passes on the reply if one comes
   * @param isSettledBy whether a reply ends the repeats; it throws if the reply is wrong
   */
  record Question(Consumer<Consumer<Reply>> send, Predicate<Reply> isSettledBy) {}

  private record Step(String goal, BooleanSupplier isDone) {}

  private final World world;
  private final Queue<Step> steps = new ArrayDeque<>();
  private long stepBeganNanos;
  private long sentNanos;

  Procedure(World world) {
    this.world = world;
  }

  void then(Runnable action) {
    until(
        "an action is taken",
        () -> {
          action.run();
          return true;
        });
  }

  void pause(double seconds) {
    until("a pause ends", () -> world.nanos() - stepBeganNanos >= Workload.nanos(seconds));
  }

  void until(String goal, BooleanSupplier isDone) {
    steps.add(new Step(goal, isDone));
  }

  /** Sends the questions together, and repeats each until a reply settles it. */
  void ask(String goal, Supplier<List<Question>> questions) {
    List<Question> open = new ArrayList<>();
    then(
        () -> {
          open.addAll(questions.get());
          send(open);
        });
    until(
        goal,
        () -> {
          if (world.nanos() - sentNanos >= RESEND_NANOS) send(open);
          return open.isEmpty();
        });
  }

  /** Takes the action every so often, unless or until its goal is reached. */
  void repeatUntil(String goal, Runnable action, BooleanSupplier isDone) {
    until(
        goal,
        () -> {
          if (isDone.getAsBoolean()) return true;
          if (world.nanos() - sentNanos >= RESEND_NANOS) {
            sentNanos = world.nanos();
            action.run();
          }
          return false;
        });
  }

  static boolean is(Reply reply, Code code) {
    return reply instanceof Reply.Problem problem && problem.code() == code;
  }

  private void send(List<Question> open) {
    sentNanos = world.nanos();
    for (Question question : List.copyOf(open)) {
      question.send.accept(
          reply -> {
            if (open.contains(question) && question.isSettledBy.test(reply)) open.remove(question);
          });
    }
  }

  void start() {
    stepBeganNanos = world.nanos();
    advance();
  }

  boolean isDone() {
    return steps.isEmpty();
  }

  private void advance() {
    while (!steps.isEmpty() && steps.element().isDone.getAsBoolean()) {
      steps.remove();
      stepBeganNanos = world.nanos();
    }
    if (steps.isEmpty()) return;
    if (world.nanos() - stepBeganNanos > PATIENCE_NANOS) {
      throw new BrokenInvariantException("the wait never ended until " + steps.element().goal);
    }
    world.schedule(POLL_NANOS, this::advance);
  }
}
