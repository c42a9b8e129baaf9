package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Plays the games of {@link BillingOracleTest} with cancels. */
@Tag("long")
class CancelOracleTest {
  @Test
  void noGameWithCancelsGivesAWrongAnswer() {
    assertThat(OracleTest.play(OracleGame.Calls.CANCELS))
        .as("what the games must have covered")
        .containsKeys(
            "attempts cancelled",
            "captures cancelled",
            "holds cancelled",
            "cancels that met a yes",
            "copies of grants",
            "refusals after a fence");
  }
}
