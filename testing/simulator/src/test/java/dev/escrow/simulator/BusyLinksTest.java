package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.node.parts.PartNetworks;
import dev.escrow.world.Activity;
import dev.escrow.world.Hardware;
import dev.escrow.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The links between three large sites whose primaries are half busy. */
@Tag("long")
class BusyLinksTest {
  private static final int IAD = 0;
  private static final int FRA = 1;
  private static final int SIN = 2;
  private static final int PARTS = 2;

  private final Rig rig =
      new Rig(
          1, Hardware.PLAIN_ONE_CORE.withoutStalls(), PARTS, List.of(8, 8, 8), "iad", "fra", "sin");
  private List<Machine> primaries = List.of();
  private int datagrams;

  @Test
  void oneSitesSilenceDoesNotMakeTheOthersSendEachOtherMore() {
    rig.pass(8_000);
    primaries =
        IntStream.of(IAD, FRA, SIN).mapToObj(at -> rig.machine(at, rig.primary(at, 0))).toList();
    rig.world
        .wires()
        .filter(
            (from, to, channel, message) -> {
              boolean isOfPart =
                  channel == Channel.EXPRESS && PartNetworks.partOf(message, PARTS) == 0;
              datagrams += isOfPart && from.site() == IAD && to.site() == SIN ? 1 : 0;
              return false;
            });
    datagramsIn(3_000);
    int calm = datagramsIn(1_000);

    var loss = rig.world.wires().filter((from, to, _, _) -> from.site() == FRA && to.site() != FRA);
    datagramsIn(200);
    loss.heal();
    datagramsIn(600);

    assertThat(calm).isPositive();
    assertThat(datagramsIn(1_000)).isLessThan(calm * 5 / 4);
  }

  private int datagramsIn(int millis) {
    datagrams = 0;
    for (int passed = 0; passed < millis; passed += 10) {
      primaries.forEach(it -> it.execute(() -> it.processor().work(Activity.CALLS, 5_000_000)));
      rig.pass(10);
    }
    return datagrams;
  }
}
