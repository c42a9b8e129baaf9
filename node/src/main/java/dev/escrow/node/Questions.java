package dev.escrow.node;

import dev.escrow.node.Forwarded.Confirmed;
import dev.escrow.node.Forwarded.Doubted;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The open questions to one sender whether its attempts' callers still wait. Each has a number of
 * its own, so that a reply cannot pass for that to a later question.
 */
final class Questions {
  private record Question(Attempt attempt, Consumer<Boolean> reply) {}

  private final Attempts attempts;
  private final Map<Long, Question> open = new HashMap<>();

  Questions(Attempts attempts) {
    this.attempts = attempts;
  }

  Doubted ask(Attempt attempt, Consumer<Boolean> reply) {
    long number = attempts.nextNumber();
    open.put(number, new Question(attempt, reply));
    return new Doubted(attempt.tag, number);
  }

  void receive(Confirmed news) {
    Question question = open.remove(news.number());
    if (question != null) {
      question.reply.accept(news.waiting());
    }
  }

  void forgetAnswered() {
    if (!open.isEmpty()) {
      open.values().removeIf(question -> question.attempt.done);
    }
  }
}
