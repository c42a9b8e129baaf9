package dev.escrow.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The story of {@link UpgradeIT}, from release 1.1. */
class UpgradeFromVersion13IT {
  @ParameterizedTest
  @ValueSource(booleans = false)
  void aClusterOfAReleaseRollsToThisBuildUnderLoadAndKeepsEverything(
      boolean archiverGoesFirst, @TempDir Path dir) throws Exception {
    UpgradeIT.rollsFrom(
        dir, "release-1.1", "bc1cc325", archiverGoesFirst, /* parts= */ 1, /* iadNodes= */ 3);
  }
}
