package dev.escrow.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void theRehearsalReachesTheAnswersThatAreSlowestToGive() {
    assertThat(Rehearsal.run())
        .anyMatch(Reply.Yes.class::isInstance)
        .map(reply -> reply instanceof Reply.Problem problem ? problem.code() : null)
        .contains(Code.INSUFFICIENT, Code.CUT_OFF, Code.UNAVAILABLE);
  }
}
