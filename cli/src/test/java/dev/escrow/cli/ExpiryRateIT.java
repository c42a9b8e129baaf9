package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The promise of ten seconds holds below the size at which {@link ArchiveBugsIT} breaks it. */
@Tag("alone")
final class ExpiryRateIT {
  @Test
  void tenThousandPurchasesWithOneExpiryTimeAllExpireWithinTenSeconds() throws Exception {
    try (var promotion = new Promotion()) {
      assertThat(promotion.leftOfTheLastAfterTenSeconds(10_000)).isZero();
    }
  }
}
