package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The bugs of expiry and export that take a real node. */
final class ArchiveBugsIT {
  @AutoClose private final Promotion promotion = new Promotion();

  ArchiveBugsIT() throws Exception {}

  @Test
  void anExportOfARunningClusterNeverDropsExpiryTimes() throws Exception {
    promotion.sell(1, "2999-01-01T00:00:00.000Z");
    Path file = promotion.folder.resolve("balances.jsonl");

    Run run = Run.escrow("export", file, "--dir", promotion.folder);

    assertThat(run.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(run.err()).contains("--from-archive");
    assertThat(file).doesNotExist();
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void manyPurchasesWithOneExpiryTimeAllExpireWithinTenSeconds() throws Exception {
    long left = promotion.leftOfTheLastAfterTenSeconds(100_000);

    KnownBug.showsIf(left == 100, "the last can still be spent");
    assertThat(left).isZero();
  }
}
