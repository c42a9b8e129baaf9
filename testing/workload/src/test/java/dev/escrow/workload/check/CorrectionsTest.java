package dev.escrow.workload.check;

import static dev.escrow.workload.Examples.EAST;
import static dev.escrow.workload.Examples.FAR;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorrectionsTest {
  private static final Reply EVERYWHERE = new Reply.Freeze(List.of("east", "west", "far"), true);

  private final History h = new History();

  private void redeemAllAndRefundFour() {
    h.redeem(100).at(EAST, 0).yes(5);
    h.call(Call.refund("acme", "job", 4)).at(EAST, 100).ends(5, new Reply.Refund(4, true, false));
  }

  private void auditWithRefunded(long units) {
    h.audit(new Reply.Balance(100 + units, 100, Map.of("east", units), 0, units, 0));
  }

  @Test
  void aRefundThatCountsOncePasses() {
    redeemAllAndRefundFour();
    auditWithRefunded(4);
    h.passes();
  }

  @ParameterizedTest
  @CsvSource({"0, LOST", "8, CHARGED_TWICE"})
  void aRefundThatDoesNotCountOnceFails(long refunded, Check check) {
    redeemAllAndRefundFour();
    auditWithRefunded(refunded);
    h.failsOnce(check);
  }

  @Test
  void aRefusalOfRefundedUnitsIsWrong() {
    redeemAllAndRefundFour();
    h.redeem(5).at(EAST, 200).gets(Code.INSUFFICIENT, 5);
    h.redeem(4).at(EAST, 200).gets(Code.INSUFFICIENT, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }

  @Test
  void aCutExcusesAMintedRefundOnlyAtFirstOrIfItsSiteIsOutOfReachOrHasNoWitness() {
    var cut = new History(History.isolate(FAR));
    cut.refundMinted(EAST, 1).at(EAST, 10_500).gets(Code.UNAVAILABLE, 5);
    cut.refundMinted(FAR, 1).at(EAST, 12_000).gets(Code.UNAVAILABLE, 5);
    cut.refundMinted(FAR, 1).at(FAR, 13_000).gets(Code.UNAVAILABLE, 5);
    cut.refundMinted(EAST, 1).at(EAST, 14_000).gets(Code.UNAVAILABLE, 5);
    cut.failsOnce(Check.LATE);
  }

  @Test
  void aYesUnderACompleteFreezeIsOverspent() {
    h.call(Call.freeze("acme")).at(EAST, 0).ends(5, EVERYWHERE);
    h.call(Call.withdraw("acme", "out", 1)).at(EAST, 100).yes(5);
    h.redeem(1).at(EAST, 100).yes(5);
    h.failsOnce(Check.OVERSPENT);
  }

  @Test
  void soItIsIfTheFreezeLeftThatMemberOut() {
    h.call(Call.freeze("acme")).at(EAST, 0).ends(5, new Reply.Freeze(List.of("east"), true));
    h.redeem(1).at(FAR, 100).yes(5);

    h.failsOnce(Check.OVERSPENT);
  }

  @Test
  void frozenIsWrongOnlyOnceTheFreezeHasEnded() {
    h.call(Call.freeze("acme")).at(EAST, 0).ends(5, EVERYWHERE);
    h.redeem(1).at(EAST, 100).gets(Code.FROZEN, 5);
    h.call(Call.unfreeze("acme")).at(EAST, 200).ends(5, EVERYWHERE);
    h.redeem(1).at(EAST, 300).gets(Code.FROZEN, 5);
    h.failsOnce(Check.WRONG_REFUSAL);
  }
}
