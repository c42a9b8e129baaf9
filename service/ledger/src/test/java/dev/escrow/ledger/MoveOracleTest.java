package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Plays the games of {@link OracleTest} while slots move and sites retire. */
@Tag("long")
class MoveOracleTest {
  @Test
  void noGameWithMovesAndRetirementsGivesAWrongAnswer() {
    assertThat(OracleTest.play(OracleGame.Calls.MOVES))
        .as("what the games must have covered")
        .containsKeys(
            "moves",
            "moves after a fence",
            "retirements",
            "departures",
            "departures after a fence",
            "holds CAPTURED",
            "own IDs refunded",
            "joins");
  }
}
