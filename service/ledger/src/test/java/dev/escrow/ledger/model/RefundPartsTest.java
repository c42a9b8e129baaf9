package dev.escrow.ledger.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RefundPartsTest {
  private static final int FIRST = 0;
  private static final int SECOND = 1;

  @Test
  void aRiseOfAVoidedChargesRefundIsOwedByTheEarlierPayerWithoutItsWord() {
    RefundParts parts =
        RefundParts.NONE
            .with(new RefundPart(SECOND, 0, 6, 2))
            .with(new RefundPart(FIRST, 0, 0, 2, 6))
            .with(new RefundPart(SECOND, 0, 0, 9));

    assertThat(parts.owedBy(1 << FIRST)).isEqualTo(6);
    assertThat(parts.owedBy(1 << SECOND)).isEqualTo(3);
  }

  @Test
  void duplicatesOweAUnitOnceBetweenThemAndALaterUseOfTheIdOwesItAgain() {
    RefundParts first = RefundParts.NONE.with(new RefundPart(FIRST, 0, 0, 4));
    RefundParts duplicates = first.with(new RefundPart(SECOND, ChargeRecord.WINDOW, 0, 4));
    RefundParts uses = first.with(new RefundPart(SECOND, ChargeRecord.WINDOW + 1, 0, 4));

    assertThat(duplicates.owedBy(1 << FIRST)).isZero();
    assertThat(duplicates.owedBy(~0)).isEqualTo(4);
    assertThat(uses.owedBy(~0)).isEqualTo(8);
  }
}
