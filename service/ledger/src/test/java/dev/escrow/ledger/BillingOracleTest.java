package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Plays the games of {@link OracleTest} with refunds, withdrawals and freezes. Half have holds too.
 */
@Tag("long")
class BillingOracleTest {
  @Test
  void noGameWithRefundsWithdrawalsAndFreezesGivesAWrongAnswer() {
    assertThat(OracleTest.play(OracleGame.Calls.BILLING))
        .as("what the games must have covered")
        .containsKeys(
            "own IDs refunded",
            "minted IDs refunded",
            "incomplete refunds",
            "refunded duplicates voided",
            "refusals as frozen",
            "holds CAPTURED",
            "IDs used again",
            "refusals after a fence",
            "refunds checked exactly after a fence",
            "joins");
  }
}
