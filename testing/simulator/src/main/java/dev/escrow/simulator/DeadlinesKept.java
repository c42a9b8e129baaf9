package dev.escrow.simulator;

import dev.escrow.api.Call;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.request.Submission;
import dev.escrow.node.request.Translator;
import dev.escrow.world.World;
import java.util.HashMap;
import java.util.Map;

/**
 * No redemption enters a log after the deadline of its latest attempt. Clients can tell only when a
 * straggler happens to be charged after a refusal, but an entry says when it was made. That time is
 * its leader's, so this can judge only runs in which the clocks are right.
 */
final class DeadlinesKept implements Histories.Reader {
  /** Beyond this a run is left to the contract's checks. */
  private static final int MAX_IDS = 200_000;

  private final Translator translator;
  private final Map<Key, Long> deadlinesMillis = new HashMap<>();

  DeadlinesKept(Translator translator) {
    this.translator = translator;
  }

  /** The deadline is on the world's clock. */
  void sent(Call call, long deadlineNanos) {
    if (deadlinesMillis.size() < MAX_IDS
        && translator.prepare(call) instanceof Submission.Valid(Request.Redeem redeem, _, _)) {
      deadlinesMillis.put(redeem.id().key(), World.EPOCH_MILLIS + deadlineNanos / 1_000_000);
    }
  }

  @Override
  public void read(Chapter chapter) {
    if (deadlinesMillis.size() == MAX_IDS) return;
    long madeMillis = chapter.entry().wallMillis();
    for (Request request : chapter.requests()) {
      if (request instanceof Request.Redeem redeem) {
        long lateMillis = madeMillis - deadlinesMillis.getOrDefault(redeem.id().key(), madeMillis);
        if (lateMillis > 0) {
          throw new BrokenInvariantException(
              "an attempt entered the log of site %d at %d ms past its deadline"
                  .formatted(chapter.site(), lateMillis));
        }
      }
    }
  }
}
