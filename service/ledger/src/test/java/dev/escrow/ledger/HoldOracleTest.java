package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Plays the games of {@link OracleTest}, with holds in place of two redemptions in three. */
@Tag("long")
class HoldOracleTest {
  @Test
  void noGameWithHoldsGivesAWrongAnswer() {
    assertThat(OracleTest.play(OracleGame.Calls.HOLDS))
        .as("what the games must have covered")
        .containsKeys(
            "holds CAPTURED",
            "holds RELEASED",
            "holds TIMED_OUT",
            "closes announced",
            "refusals because of holds",
            "duplicates returned",
            "copies of grants",
            "refusals after a fence",
            "joins");
  }
}
