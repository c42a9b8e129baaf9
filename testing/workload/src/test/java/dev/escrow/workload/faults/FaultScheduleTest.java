package dev.escrow.workload.faults;

import static dev.escrow.workload.Examples.EAST;
import static dev.escrow.workload.Examples.FAR;
import static dev.escrow.workload.Examples.WEST;
import static dev.escrow.workload.model.Fault.once;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.workload.Examples;
import dev.escrow.workload.model.Draws;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Fault.Disk;
import dev.escrow.workload.model.Fault.Links;
import dev.escrow.workload.model.Fault.Nodes;
import dev.escrow.workload.model.Fault.Pick;
import dev.escrow.workload.model.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FaultScheduleTest {
  private static final Nodes EAST_LEADER = Nodes.of(EAST, Pick.LEADER);

  private final RecordingInjector injector = new RecordingInjector();

  @Test
  void picksTheSiteAndTheNodesByTheDraws() {
    play(once(1, 1, kill(Nodes.count(Nodes.ANY_SITE, 1), Disk.INTACT)));

    int site = (int) (Draws.uniform(7, 10, 0, 0) * 3);
    long order = Draws.hash(7, 11, 0, 0);
    int node =
        IntStream.range(0, 3)
            .boxed()
            .min(Comparator.comparing(x -> Draws.hash(order, x), Long::compareUnsigned))
            .orElseThrow();
    assertThat(injector.calls).first().isEqualTo("kill " + site + "-" + node);
  }

  @Test
  void aMinorityIncludesNodesThatAreAlreadyDown() {
    play(
        once(1, 5, kill(EAST_LEADER, Disk.INTACT)),
        once(2, 1, new Fault.Pause(Nodes.of(EAST, Pick.MINORITY))));

    assertThat(injector.calls).containsExactly("kill 0-0", "restart 0-0 INTACT");
  }

  @Test
  void noMoreThanAMinorityOfDisksIsEmptied() {
    play(once(1, 1, kill(Nodes.count(WEST, 2), Disk.EMPTY)));

    assertThat(injector.calls).filteredOn(call -> call.endsWith("EMPTY")).hasSize(1);
  }

  @Test
  void aNodeIsBackWhenTheLastFaultOnItEnds() {
    play(
        once(5, 2, kill(EAST_LEADER, Disk.OLD)),
        once(6, 3, new Fault.Pause(Nodes.of(EAST, Pick.ALL))));

    assertThat(injector.calls)
        .containsExactly(
            "copy 0 as 0",
            "kill 0-0",
            "pause 0-1",
            "pause 0-2",
            "restart 0-0 OLD 0",
            "resume 0-1",
            "resume 0-2");
  }

  @Test
  void theTimelineShowsAKillBeforeAnyCallerCanFeelIt() {
    Workload workload =
        Examples.threeSites(10, List.of(), List.of(once(1, 1, kill(EAST_LEADER, Disk.INTACT))));
    var timeline = new Timeline(workload);
    List<Boolean> shown = new ArrayList<>();
    var watcher =
        new RecordingInjector() {
          @Override
          public void stop(NodeRef node, boolean powerLoss) {
            shown.add(timeline.latest().isFaulty(EAST, 0));
          }
        };

    new FaultSchedule(workload, watcher, timeline, 0).advance(Workload.nanos(1));

    assertThat(shown).containsExactly(true);
  }

  @Test
  void faultsOnOneLinkAddUp() {
    var link = new Links(List.of(EAST), List.of(WEST), true);
    play(
        once(1, 4, new Fault.Degrade(link, 10, 0.5)),
        once(2, 4, new Fault.Degrade(link, 20, 0.5)),
        once(3, 1, new Fault.Cut(link)));

    assertThat(injector.calls)
        .containsExactly(
            "0>1 10 ms 0.5",
            "0>1 30 ms 0.75",
            "0>1 cut",
            "0>1 30 ms 0.75",
            "0>1 20 ms 0.5",
            "0>1 0 ms 0.0");
  }

  @Test
  void aCutThatBeginsAsAnotherEndsLeavesNoGap() {
    var cut = new Fault.Cut(new Links(List.of(EAST), List.of(WEST), true));
    play(once(1, 1, cut), once(2, 1, cut));

    assertThat(injector.calls).containsExactly("0>1 cut", "0>1 0 ms 0.0");
  }

  @Test
  void sitesThatMeetThroughAThirdAreConnectedUntilItIsDown() {
    List<Era> eras =
        play(
                once(1, 5, new Fault.Cut(new Links(List.of(EAST), List.of(WEST), false))),
                once(2, 1, new Fault.Pause(Nodes.count(FAR, 2))))
            .eras();

    assertThat(eras.get(1).isPartitioned(EAST)).isFalse();
    assertThat(eras.get(1).travelNanos(EAST, WEST)).isEqualTo(220_000_000);
    assertThat(eras.get(2).outOfReach(EAST)).isEqualTo(1 << WEST | 1 << FAR);
  }

  @Test
  void aOneWayCutPartitionsBothEnds() {
    Era era =
        play(once(1, 1, new Fault.Cut(new Links(List.of(FAR), List.of(), true)))).eras().get(1);

    assertThat(era.outOfReach(EAST)).isEqualTo(1 << FAR);
    assertThat(era.reachesAnother(FAR)).isFalse();
    assertThat(era.carries(EAST, FAR)).isTrue();
  }

  @Test
  void everyFaultOfTheHardestFileIsUndoneOrNamed() {
    Timeline timeline = play(Examples.file("faults"));

    assertThat(timeline.faultsNotInjected()).containsExactly("fault 15: clock at 190.0 s");
    assertThat(timeline.latest().hasCut()).isFalse();
    assertThat(timeline.latest().down()).isZero();
    assertThat(timeline.events()).contains("30.000 s: kill 2.0 begins: iad-0 (leader)");
    assertThat(injector.calls).contains("islands of [19]", "sync 5-0 200 ms", "sync 5-0 0 ms");
  }

  private static Fault.Stop kill(Nodes nodes, Disk disk) {
    return new Fault.Stop(nodes, false, disk, 3);
  }

  private Timeline play(Fault... faults) {
    return play(Examples.threeSites(10, List.of(), List.of(faults)));
  }

  private Timeline play(Workload workload) {
    var timeline = new Timeline(workload);
    var schedule = new FaultSchedule(workload, injector, timeline, 12_345);
    while (schedule.nextDueNanos() != Long.MAX_VALUE) {
      schedule.advance(schedule.nextDueNanos());
    }
    return timeline;
  }
}
