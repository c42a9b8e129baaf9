package dev.escrow.ledger.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TotalsTest {
  private static final Totals REPORTED =
      Totals.ofSold(100)
          .plusCharges(10, Position.of(3, 1))
          .plusCharges(20, Position.of(5, 7))
          .plusReturned(4, 3);

  private static Totals sent(Totals totals) {
    return Totals.decode(new Decoder(totals.encode(new Encoder()).take()));
  }

  @Test
  void aReturnLowersTheFigureOfItsChargesGeneration() {
    assertThat(sent(REPORTED).unsettled()).containsExactly(20L, 0L, 6L);
  }

  @Test
  void rewindingLeavesTheSpendingOfSettledGenerations() {
    Totals rewound = REPORTED.settledThrough(3).rewound(4);

    assertThat(rewound.unspent()).isEqualTo(94);
    assertThat(rewound.position()).isEqualTo(Position.of(4, 0));
  }

  @Test
  void anOlderCopyBringsItsSalesButDoesNotUndoARewind() {
    Totals merged = REPORTED.rewound(0).max(REPORTED.max(Totals.ofSold(101)));

    assertThat(merged).isEqualTo(new Totals(101, 30, 30, Position.of(3, 0), List.of()));
  }

  @Test
  void figuresFromBeforeTheFirstGenerationAreMalformed() {
    assertThatThrownBy(() -> sent(new Totals(0, 2, 0, Position.of(0, 1), List.of(1L, 1L))))
        .isInstanceOf(MalformedException.class);
  }
}
