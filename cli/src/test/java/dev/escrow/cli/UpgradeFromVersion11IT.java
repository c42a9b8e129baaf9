package dev.escrow.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The story of {@link UpgradeIT}, from release 1.0. */
class UpgradeFromVersion11IT {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClusterOfAReleaseRollsToThisBuildUnderLoadAndKeepsEverything(
      boolean archiverGoesFirst, @TempDir Path dir) throws Exception {
    UpgradeIT.rollsFrom(
        dir, "release-1.0", "650ff4a0", archiverGoesFirst, /* parts= */ 1, /* iadNodes= */ 3);
  }
}
