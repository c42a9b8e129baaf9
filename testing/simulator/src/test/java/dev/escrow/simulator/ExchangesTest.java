package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.base.Encoder;
import dev.escrow.bugs.KnownBug;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Reach;
import dev.escrow.node.parts.PartNetworks;
import dev.escrow.world.Machine;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three busy sites of 14 nodes and two parts. The first is the steward. */
@Tag("long")
class ExchangesTest {
  private static final int IAD = 0;
  private static final int FRA = 1;
  private static final int SITES = 3;
  private static final int PARTS = 2;
  private static final int STEP_MILLIS = 10;
  private static final int CALLS_PER_STEP = 20;
  private static final long UNITS = 1_000_000;

  private final Rig rig = new Rig(1, PARTS, List.of(14, 14, 14), "iad", "fra", "sin");
  private final int[][] primaries = new int[SITES][PARTS];
  private final int[] exchanges = {-1, -1, -1};

  /** How each part's primaries have seen the other sites, since this was last cleared. */
  private final List<Set<Reach>> seen =
      List.of(EnumSet.noneOf(Reach.class), EnumSet.noneOf(Reach.class));

  private int straight;
  private int crossings;
  private int jobs;

  @BeforeEach
  void buyAndWatch() {
    rig.pass(8_000);
    for (int part = 0; part < PARTS; part++) {
      assertThat(rig.insist(IAD, Call.purchase(TeamRig.accountOf(part), "order", UNITS)))
          .isEqualTo("yes");
      for (int site = 0; site < SITES; site++) {
        primaries[site][part] = rig.primary(site, part);
      }
    }
    rig.world.wires().filter(this::count);
  }

  private boolean count(NodeId from, NodeId to, Channel channel, byte[] message) {
    if (channel == Channel.EXPRESS && from.site() != to.site()) {
      if (PartNetworks.partOf(message, PARTS) < PARTS) {
        straight++;
      } else if (from.number() != primaries[from.site()][0]
          && from.number() != primaries[from.site()][1]) {
        crossings++;
        exchanges[from.site()] = from.number();
      }
    }
    return false;
  }

  @Test
  void aQuietSiteHasNone() {
    rig.pass(1_000);

    assertThat(crossings).isZero();
    assertThat(straight).isPositive();
  }

  @Test
  void busyPrimariesSendNoDatagramStraightAndARefusalIsStillInTime() {
    getBusy();
    List<Reply> refusal = askForTooMuch(FRA);
    load(490);

    assertThat(refusal).map(Rig::text).containsExactly("insufficient");
    assertThat(straight).isZero();
    assertThat(crossings).isPositive();
    assertThat(seen).containsOnly(Set.of(Reach.UP));
  }

  @Test
  void anExchangesDeathIsNoCutAndAnotherNodeTakesOver() {
    getBusy();
    int first = exchanges[FRA];
    exchangeAt(FRA).killSilently();
    load(600);
    assertThat(seen).noneMatch(reaches -> reaches.contains(Reach.CUT));

    startWatching();
    List<Reply> refusal = askForTooMuch(FRA);
    load(490);
    assertThat(refusal).map(Rig::text).containsExactly("insufficient");
    load(3_000);
    assertThat(seen).containsOnly(Set.of(Reach.UP));

    startWatching();
    load(300);
    assertThat(exchanges[FRA]).isNotEqualTo(first);
    assertThat(straight).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "other sites write to a dead exchange until they have missed it",
      withExceptions = KnownBug.class)
  void aRefusalThatMeetsAnExchangesDeathIsInTime() {
    getBusy();
    exchangeAt(FRA).killSilently();
    List<Reply> refusal = askForTooMuch(FRA);
    load(500);

    List<String> answers = refusal.stream().map(Rig::text).toList();
    KnownBug.showsIf(answers.isEmpty() || answers.contains("unavailable"), "it got " + answers);
    assertThat(answers).containsExactly("insufficient");
  }

  @Test
  void aHopThatBreaksOneWayIsAvoidedForGood() {
    getBusy();
    NodeId near = exchangeAt(IAD).id();
    NodeId far = exchangeAt(FRA).id();
    var primary = new NodeId(FRA, primaries[FRA][0]);
    for (List<NodeId> hop :
        List.of(List.of(near, far), List.of(far, primary), List.of(primary, far))) {
      var fault = rig.world.wires().cut((from, to) -> hop.equals(List.of(from, to)));
      load(900);
      assertThat(seen).as("%s", hop).noneMatch(reaches -> reaches.contains(Reach.CUT));
      startWatching();
      load(2_500);
      assertThat(seen).as("%s", hop).containsOnly(Set.of(Reach.UP));
      fault.heal();
      load(1_500);
    }
  }

  @Test
  void onePartsHeartbeatsSayNothingForAnother() {
    getBusy();
    rig.world
        .wires()
        .filter(
            (from, to, _, message) ->
                from.site() == FRA && to.site() != FRA && PartNetworks.partOf(message, PARTS) == 0);
    rig.world
        .wires()
        .filter(
            (from, to, channel, _) ->
                channel == Channel.SITES
                    && from.equals(new NodeId(FRA, primaries[FRA][0]))
                    && to.equals(exchangeAt(FRA).id()));
    load(400);

    assertThat(reachOfFra(0)).isNotEqualTo(Reach.UP);
    assertThat(seen.get(1)).containsOnly(Reach.UP);
  }

  @Test
  void aCutIsSoonProvenAndAnExchangeThatWakesDoesNotLiftIt() {
    getBusy();
    Machine exchange = exchangeAt(IAD);
    exchange.pause();
    load(40);
    rig.world.wires().cut((from, to) -> (from.site() == FRA) != (to.site() == FRA));
    load(200);
    assertThat(reachOfFra(0)).isEqualTo(Reach.SILENT);
    load(900);
    assertThat(List.of(reachOfFra(0), reachOfFra(1))).containsOnly(Reach.CUT);

    exchange.resume();
    for (int step = 0; step < 50; step++) {
      load(STEP_MILLIS);
      assertThat(List.of(reachOfFra(0), reachOfFra(1))).containsOnly(Reach.CUT);
    }
  }

  @Test
  void afterAHandOverOnlyTheSuccessorGetsDeliveries() {
    getBusy();
    Machine old = rig.machine(FRA, primaries[FRA][0]);
    old.execute(() -> rig.parts(FRA, old.id().number()).getFirst().handOver(() -> {}));
    rig.pass(150);
    assertThat(rig.primary(FRA, 0)).isNotEqualTo(old.id().number());

    Set<Integer> served = new HashSet<>();
    rig.world
        .wires()
        .filter(
            (from, to, channel, message) -> {
              boolean isDelivery =
                  channel == Channel.SITES && PartNetworks.partOf(message, PARTS) == PARTS;
              if (isDelivery && from.equals(exchangeAt(FRA).id()) && to.site() == FRA) {
                served.add(to.number());
              }
              return false;
            });
    rig.pass(200);

    assertThat(served).containsExactlyInAnyOrder(rig.primary(FRA, 0), rig.primary(FRA, 1));
  }

  @Test
  void primariesWriteStraightOverAPathThatLosesLongDatagrams() {
    getBusy();
    rig.world
        .wires()
        .filter(
            (from, to, channel, message) ->
                channel == Channel.EXPRESS && from.site() != to.site() && message.length > 150);
    load(3_500);
    startWatching();
    load(1_500);

    assertThat(seen).containsOnly(Set.of(Reach.UP));
    assertThat(crossings).isZero();
  }

  @Test
  void theLongestCrossingStopsNoExchange() {
    getBusy();
    var crossing = new Encoder().tag(3).count(1).count(0).count(primaries[FRA][0]);
    byte[] message = crossing.blob(new byte[Network.MAX_MESSAGE_BYTES - 12]).take();
    exchangeAt(IAD)
        .send(exchangeAt(FRA).id(), Channel.SITES, PartNetworks.tagged(message, PARTS, PARTS));
    load(1_500);

    assertThat(exchangeAt(FRA).isUp()).isTrue();
    assertThat(seen).noneMatch(reaches -> reaches.contains(Reach.CUT));
  }

  private Reach reachOfFra(int part) {
    return reach(IAD, part, FRA);
  }

  private Reach reach(int site, int part, int other) {
    return rig.parts(site, primaries[site][part]).stream()
        .filter(node -> node.part() == part)
        .findFirst()
        .orElseThrow()
        .ledger()
        .view()
        .of(other);
  }

  private Machine exchangeAt(int site) {
    return rig.machine(site, exchanges[site]);
  }

  private List<Reply> askForTooMuch(int site) {
    return rig.send(
        site, primaries[site][0], Call.redeem(TeamRig.accountOf(0), "all-" + jobs++, 2 * UNITS));
  }

  private void getBusy() {
    load(3_500);
    startWatching();
  }

  private void startWatching() {
    straight = 0;
    crossings = 0;
    seen.forEach(Set::clear);
  }

  private void load(int millis) {
    for (int passed = 0; passed < millis; passed += STEP_MILLIS) {
      for (int site = 0; site < SITES; site++) {
        for (int part = 0; part < PARTS; part++) {
          work(site, part);
        }
      }
      rig.pass(STEP_MILLIS);
    }
  }

  private void work(int site, int part) {
    for (int call = 0; call < CALLS_PER_STEP; call++) {
      rig.send(
          site, primaries[site][part], Call.redeem(TeamRig.accountOf(part), "job-" + jobs++, 1));
    }
    for (int other = 0; other < SITES; other++) {
      if (other != site) {
        seen.get(part).add(reach(site, part, other));
      }
    }
  }
}
