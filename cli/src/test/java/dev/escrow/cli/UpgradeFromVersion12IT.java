package dev.escrow.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The story of {@link UpgradeIT}, from the release with version 12. */
class UpgradeFromVersion12IT {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClusterOfAReleaseRollsToThisBuildUnderLoadAndKeepsEverything(
      boolean archiverGoesFirst, @TempDir Path dir) throws Exception {
    UpgradeIT.rollsFrom(
        dir,
        "release-protocol-12",
        "ac67605f",
        archiverGoesFirst,
        /* parts= */ 1,
        /* iadNodes= */ 3);
  }
}
