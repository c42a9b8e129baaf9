package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How far back a lookup's "not found" holds, while one site charges an ID in each second. */
class LookupHorizonTest {
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(3, 50, new EvenSplit());
  private long second;

  @BeforeEach
  void buy() {
    sites.settle(0, new Request.Purchase(ACME, "acme", own("order"), 1_000_000, 0));
    setRetention(64);
  }

  @Test
  void anUnchangedPeriodIsStatedInFullAndAShorterOneAtOnce() {
    while (second < 200) {
      chargeAndPassASecond();
      assertThat(horizon()).isEqualTo(64);
    }
    setRetention(10);
    assertThat(horizon()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterThePeriodIsLengthenedTheOldestChargeWithinTheHorizonIsFound(boolean restarts) {
    while (second < 200) {
      chargeAndPassASecond();
    }
    setRetention(128);
    while (second < 200 + 128 + 8) {
      chargeAndPassASecond();
      if (restarts) {
        sites.reload(2);
      }
      assertThat(horizon()).isBetween(64L, 128L);
      assertThat(sites.settle(0, new Request.Lookup(ACME, own("job-" + (second - horizon())))))
          .as("in second %d, with a horizon of %d", second, horizon())
          .isInstanceOf(Yes.class);
    }
    assertThat(horizon()).isEqualTo(128);
  }

  private long horizon() {
    return sites.ledger(2).lookupHorizonSeconds();
  }

  private void setRetention(long seconds) {
    for (int site = 0; site < sites.count(); site++) {
      sites.setRetention(site, seconds);
    }
    sites.runUntilQuiet();
  }

  private void chargeAndPassASecond() {
    assertThat(sites.settle(1, new Request.Redeem(ACME, own("job-" + second++), 1)))
        .isInstanceOf(Yes.class);
    sites.elapse(1_000);
    sites.runUntilQuiet();
  }
}
