package dev.escrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.ReplyBatch;
import dev.escrow.api.v1.TaggedCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BatchesTest {
  private static final Call REDEEM = Call.redeem("acme", "job-1", 3);
  private static final long NOW_NANOS = 1_000_000;

  private record Read(Call call, long deadlineNanos) {}

  @Test
  void everyKindOfCallSurvivesTheTrip() {
    for (Call call :
        List.of(
            REDEEM,
            Call.purchase("acme", "order-1", Call.MAX_UNITS),
            Call.lookup("acme", "job-1"),
            Call.balance("acme"),
            Call.localBalance("acme"),
            Call.hold("acme", "job-1", 50, 600),
            Call.capture("acme", "iad", "job-1", 30),
            Call.release("acme", "iad", "job-1"),
            Call.extend("acme", "iad", "job-1", Call.MAX_HOLD_SECONDS),
            Call.getHold("acme", "iad", "job-1"),
            Call.refund("acme", "job-1", 2),
            Call.withdraw("acme", "out-1", 2),
            Call.lookupWithdrawal("acme", "out-1"),
            Call.lookupPurchase("acme", "order-1"),
            Call.freeze("acme"),
            Call.unfreeze("acme"))) {
      assertThat(read(batchOf(call, 5_000))).containsExactly(new Read(call, NOW_NANOS + 5_000));
    }
  }

  @Test
  void aTimeoutRunsFromWhenTheBatchWasSentButNeverFromTheFuture() {
    assertThat(read(batchOf(REDEEM, 5_000).setSentNodeNanos(0)))
        .containsExactly(new Read(REDEEM, 5_000));
    assertThat(read(batchOf(REDEEM, 5_000).setSentNodeNanos(9 * NOW_NANOS)))
        .containsExactly(new Read(REDEEM, NOW_NANOS + 5_000));
  }

  @Test
  void noDateIsSoOldThatItsDeadlineWrapsRoundToTheFuture() {
    for (long laterNanos : List.of(0L, 1_000L, 1_000_000_000L)) {
      var batch = batchOf(REDEEM, 1_000).setSentNodeNanos(NOW_NANOS + Long.MIN_VALUE + laterNanos);
      long aMinuteLaterNanos = NOW_NANOS + CallBatches.MAX_TIMEOUT_NANOS;

      assertThat(((Read) read(batch).get(0)).deadlineNanos() - aMinuteLaterNanos).isNegative();
    }
  }

  @Test
  void aTimeoutThatHasRunOutIsNotTakenForTheDefault() {
    assertThat(read(batchOf(REDEEM, 0))).containsExactly(new Read(REDEEM, NOW_NANOS + 1_000));
  }

  @Test
  void anUnknownKindIsInvalid() {
    assertThat(read(CallBatch.newBuilder().addCalls(TaggedCall.newBuilder().setKindValue(77))))
        .containsExactly(Code.INVALID);
  }

  @Test
  void everyKindOfReplySurvivesTheTrip() throws Exception {
    List<Reply> kinds =
        List.of(
            new Reply.Yes(3, "iad", false),
            new Reply.Yes(3, "iad", true),
            new Reply.Yes(3, "fra", false),
            new Reply.Problem(Code.CUT_OFF, "fra is out of reach"),
            new Reply.Balance(10, 3, Map.of("iad", 7L), 4, 2, 1),
            new Reply.LocalBalance("iad", 7, 4, true),
            new Reply.PartialBalance(Map.of("iad", 7L)),
            new Reply.PartialBalance(
                Map.of("iad", 7L), Optional.of(new Reply.UncheckedTotals(10, 3, 2, 4, 5, 1))),
            new Reply.Refund(4, true, false),
            new Reply.Freeze(List.of("iad", "fra"), false),
            new Reply.Hold("fra", 50, HoldState.CAPTURED, 30, true),
            new Reply.Problem(Code.CLOSED, "too late", HoldState.TIMED_OUT));
    Map<Long, Reply> replies = new HashMap<>();
    kinds.forEach(reply -> replies.put((long) replies.size(), reply));
    var writer = new ReplyBatches.Writer("iad", 2);
    replies.forEach(writer::add);

    var batch =
        ReplyBatch.parseFrom(
            writer.take(-1, 0b110, 4, true, -5, new Behind(7, 8), 9).toByteArray());

    var read = new HashMap<Long, Reply>();
    ReplyBatches.read(batch, read::put);
    assertThat(read).isEqualTo(replies);
    assertThat(ReplyBatches.hint(batch))
        .isEqualTo(new NodeHint("iad", 2, -1, 0b110, 4, true, -5, new Behind(7, 8), 9));
    assertThat(writer.size()).isZero();
  }

  @Test
  void everyProblemSurvivesAsAnError() {
    for (Code code : Code.values()) {
      var problem = new Reply.Problem(code, "why", code == Code.CLOSED ? HoldState.RELEASED : null);
      assertThat(Messages.toProblem(Messages.toError(problem))).isEqualTo(problem);
    }
  }

  private static CallBatch.Builder batchOf(Call call, long timeoutNanos) {
    return CallBatch.newBuilder().addCalls(CallBatches.toMessage(7, call, timeoutNanos));
  }

  private static List<Object> read(CallBatch.Builder batch) {
    var read = new ArrayList<Object>();
    CallBatches.read(
        batch.build(),
        NOW_NANOS,
        new CallBatches.Receiver() {
          @Override
          public void call(long tag, Call call, long deadlineNanos) {
            read.add(new Read(call, deadlineNanos));
          }

          @Override
          public void reject(long tag, Reply.Problem problem) {
            read.add(problem.code());
          }
        });
    return read;
  }
}
