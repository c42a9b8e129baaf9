package dev.escrow.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The story of {@link UpgradeIT}, at a site that is larger than a team. Its nodes fill a machine.
 */
@Tag("alone")
class DividedUpgradeIT {
  @Test
  void aDividedClusterRollsToThisBuildUnderLoadAndKeepsEverything(@TempDir Path dir)
      throws Exception {
    UpgradeIT.rollsFrom(
        dir,
        "release-1.1",
        "bc1cc325",
        /* archiverGoesFirst= */ true,
        /* parts= */ 2,
        /* iadNodes= */ 12);
  }
}
