package dev.escrow.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.Confirmation;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.Question;
import dev.escrow.api.v1.RedeemRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Only a caller's own word, given after the question, shows that it still waits. It may have been
 * refused elsewhere while a proxy keeps its connection open.
 */
class VanishedCallersTest {
  @AutoClose private final TestServer server;

  VanishedCallersTest(@TempDir Path folder) {
    server = TestServer.plain(folder);
  }

  @Test
  void anHttpCallerIsNotSaidToWaitThoughItsConnectionIsOpen() throws Exception {
    try (RawHttp http = server.http()) {
      http.send(http.posting("/v1/accounts/held/redemptions", "job", "{\"units\": 1}"));

      assertThat(ask().get(10, SECONDS)).isFalse();
    }
  }

  @Test
  void aUnaryCallerIsNotSaidToWaitThoughItsConnectionIsOpen() throws Exception {
    var request = RedeemRequest.newBuilder().setAccount("held").setId("job").setUnits(1).build();
    var _ = EscrowGrpc.newFutureStub(server.grpc(server.admin)).redeem(request);

    assertThat(ask().get(10, SECONDS)).isFalse();
  }

  @Test
  void aStreamThatAnswersNoQuestionsIsNotAsked() throws Exception {
    TestStream stream = callOnAStream(/* answersQuestions= */ false);

    assertThat(ask().get(10, SECONDS)).isFalse();
    assertThat(questions(stream)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNodeIsToldWhatTheCallerAnswers(boolean waiting) throws Exception {
    TestStream stream = callOnAStream(/* answersQuestions= */ true);
    CompletableFuture<Boolean> told = ask();
    answer(stream, 0, waiting);

    assertThat(told.get(10, SECONDS)).isEqualTo(waiting);
  }

  @Test
  void theAnswerToAnEarlierQuestionDoesNotCountForALaterOne() throws Exception {
    TestStream stream = callOnAStream(/* answersQuestions= */ true);
    CompletableFuture<Boolean> earlier = ask();
    CompletableFuture<Boolean> later = ask();
    Clusters.await("both questions", () -> questions(stream).size() == 2);
    answer(stream, 0, true);
    answer(stream, 0, true);
    answer(stream, 1, false);

    assertThat(earlier.get(10, SECONDS)).isTrue();
    assertThat(later.get(10, SECONDS)).isFalse();
  }

  private TestStream callOnAStream(boolean answersQuestions) throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    var call = CallBatches.toMessage(7, Call.redeem("held", "job", 1), SECONDS.toNanos(60));
    stream.out.onNext(
        CallBatch.newBuilder().setAnswersQuestions(answersQuestions).addCalls(call).build());
    return stream;
  }

  private CompletableFuture<Boolean> ask() {
    Clusters.await("the call", () -> server.node.seen.size() == 1);
    return server.node.confirmWaiting(server.node.seen.element());
  }

  private static void answer(TestStream stream, int nth, boolean waiting) {
    Clusters.await("the question", () -> questions(stream).size() > nth);
    Question question = questions(stream).get(nth);
    assertThat(question.getTag()).isEqualTo(7);
    var confirmation = Confirmation.newBuilder().setQuestion(question).setWaiting(waiting);
    stream.out.onNext(CallBatch.newBuilder().addConfirmations(confirmation).build());
  }

  private static List<Question> questions(TestStream stream) {
    return stream.batches.stream().flatMap(batch -> batch.getQuestionsList().stream()).toList();
  }
}
