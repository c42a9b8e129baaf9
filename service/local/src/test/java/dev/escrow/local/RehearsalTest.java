package dev.escrow.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void theRehearsalReachesTheAnswersThatAreSlowestToGive(int parts) {
    assertThat(Rehearsal.run(parts))
        .anyMatch(Reply.Yes.class::isInstance)
        .map(reply -> reply instanceof Reply.Problem problem ? problem.code() : null)
        .contains(Code.INSUFFICIENT, Code.CUT_OFF, Code.UNAVAILABLE);
  }
}
