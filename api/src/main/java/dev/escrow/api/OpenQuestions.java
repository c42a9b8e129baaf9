package dev.escrow.api;

import dev.escrow.api.v1.Confirmation;
import dev.escrow.api.v1.Question;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The questions on one stream, whether its caller still waits for a call, that have no answer. */
public final class OpenQuestions {
  /** By the call's tag, and then by the question's number. */
  private final Map<Long, Map<Long, Consumer<Boolean>>> byTag = new HashMap<>();

  private long lastNumber;

  public Question ask(long tag, Consumer<Boolean> answer) {
    byTag.computeIfAbsent(tag, unused -> new HashMap<>()).put(++lastNumber, answer);
    return Question.newBuilder().setTag(tag).setNumber(lastNumber).build();
  }

  /** A confirmation counts only for the question that it names, which was asked before it left. */
  public void receive(Confirmation confirmation) {
    Map<Long, Consumer<Boolean>> open = byTag.get(confirmation.getQuestion().getTag());
    Consumer<Boolean> answer =
        open == null ? null : open.remove(confirmation.getQuestion().getNumber());
    if (answer != null) {
      answer.accept(confirmation.getWaiting());
    }
  }

  /** The call has had its reply. */
  public void forget(long tag) {
    if (!byTag.isEmpty()) {
      byTag.remove(tag);
    }
  }
}
