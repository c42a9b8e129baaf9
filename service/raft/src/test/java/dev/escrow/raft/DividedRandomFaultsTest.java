package dev.escrow.raft;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every family of storms, on a site whose parts share its log and have faults of their own. */
@Tag("long")
class DividedRandomFaultsTest extends RandomFaultsTest {
  @Test
  void everyPromiseHoldsWhileTheFloorRestsOnTheVault() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 6))
        .parallel()
        .forEach(
            seed -> {
              run(seed, same -> new Storm(same).withSmallTeams());
              run(seed, same -> new DiskStorm(same).withBulkFiles().withSmallTeams());
              run(seed, same -> new MembersStorm(same).withSmallTeams());
              run(seed, same -> new AbsenceStorm(same).withSmallTeams());
            });
  }

  @Override
  int partsFor(long seed) {
    return 2 + Math.floorMod(seed, 3);
  }
}
