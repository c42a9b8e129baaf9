package dev.escrow.node.request;

import dev.escrow.node.request.Forwarded.Confirmed;
import dev.escrow.node.request.Forwarded.Doubted;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The open questions to one sender whether its attempts' callers still wait. Each has a number of
 * its own, so that a reply cannot pass for that to a later question.
 */
public final class Questions {
  private record Question(Attempt attempt, Consumer<Boolean> reply) {}

  private final Attempts attempts;
  private final Map<Long, Question> open = new HashMap<>();

  public Questions(Attempts attempts) {
    this.attempts = attempts;
  }

  public Doubted ask(Attempt attempt, Consumer<Boolean> reply) {
    long number = attempts.nextNumber();
    open.put(number, new Question(attempt, reply));
    return new Doubted(attempt.tag, number);
  }

  public void receive(Confirmed news) {
    Question question = open.remove(news.number());
    if (question != null) {
      question.reply.accept(news.waiting());
    }
  }

  public void forgetAnswered() {
    if (!open.isEmpty()) {
      open.values().removeIf(question -> question.attempt.done);
    }
  }
}
