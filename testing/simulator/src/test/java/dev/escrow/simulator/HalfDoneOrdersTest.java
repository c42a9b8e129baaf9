package dev.escrow.simulator;

import static dev.escrow.simulator.DividedStory.PARTS;
import static dev.escrow.simulator.DividedStory.accountOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.membership.Retirement.Stage;
import dev.escrow.node.SiteMember;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.parts.SiteChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An order reaches one part of iad, the steward. With 21 nodes there, none runs every part. */
@Tag("long")
class HalfDoneOrdersTest {
  private static final int IAD = 0;
  private static final int FRA = 1;
  private static final int SJC = 2;

  private Rig rig = rigWith(3);

  private static Rig rigWith(int nodes) {
    var rig = new Rig(1, PARTS, List.of(nodes, 3, 3), "iad", "fra", "sjc");
    rig.pass(3000);
    return rig;
  }

  @Test
  void theSiteFinishesAMoveAndDoesNotUndoTheMoveBack() {
    rig = rigWith(21);
    give(IAD, 2, SiteChange.moveTo("fra"));
    rig.pass(15_000);
    assertThat(ledgers(IAD)).allMatch(it -> it.topology().stewardOfSlot(0) == FRA);

    give(FRA, 1, SiteChange.moveTo("iad"));
    rig.pass(15_000);
    assertThat(ledgers(FRA)).allMatch(it -> it.topology().stewardOfSlot(0) == IAD);
  }

  @Test
  void itFinishesAFence() {
    rig.stopAll(SJC);
    rig.pass(3000);

    give(IAD, 2, SiteChange.fence("sjc", false));
    rig.pass(10_000);

    assertThat(ledgers(FRA)).allMatch(it -> it.topology().roster().isFenced(SJC));
  }

  /** The part that is told of its fence silences the others, and so they can be fenced too. */
  @Test
  void alsoIfTheFencedSiteComesBack() {
    rig.stopAll(SJC);
    rig.pass(3000);
    give(IAD, 2, SiteChange.fence("sjc", false));

    rig.site(SJC).forEach(machine -> machine.start());
    rig.pass(15_000);

    assertThat(ledgers(FRA)).allMatch(it -> it.topology().roster().isFenced(SJC));
  }

  @Test
  void itFinishesADrainAndARemoval() {
    rig.setRetention(10);
    give(IAD, 2, SiteChange.RETIRE);
    rig.pass(60_000);
    assertThat(ledgers(IAD)).allMatch(it -> it.retirement() == Stage.CLOSED);

    give(IAD, 2, SiteChange.LEAVE);
    rig.pass(10_000);

    assertThat(ledgers(FRA)).allMatch(it -> it.topology().roster().isFenced(IAD));
    assertThat(ledgers(FRA)).allMatch(it -> it.topology().configuration().lost() == 0);
    assertThat(ask(IAD, 2, PartOrders::leave)).isInstanceOf(Reply.Yes.class);
  }

  @Test
  void aPartThatHasLeftDoesNotStopOneThatIsStillDraining() {
    assertThat(rig.insist(IAD, Call.purchase(accountOf(0), "order", 9))).isEqualTo("yes");
    assertThat(rig.insist(IAD, Call.hold(accountOf(0), "job", 1, 70))).isEqualTo("yes");
    rig.setRetention(10);
    give(IAD, 2, SiteChange.RETIRE);
    rig.pass(60_000);
    assertThat(ledgers(IAD).getFirst().retirement()).isEqualTo(Stage.AWAITING_HOLDS);

    give(IAD, 2, SiteChange.LEAVE);
    rig.pass(70_000);

    assertThat(ledgers(FRA)).allMatch(it -> it.topology().roster().isFenced(IAD));
  }

  @Test
  void anAlarmStandsWhileAPartCannotFollow() {
    give(IAD, 2, SiteChange.RETIRE);
    rig.stopAll(SJC);
    rig.pass(20_000);
    assertThat(rig.member(IAD, rig.leader(IAD)).orderAlarm())
        .hasValueSatisfying(it -> assertThat(it).contains("the drain", "out of reach"));

    rig.site(SJC).forEach(machine -> machine.start());
    rig.pass(15_000);

    assertThat(rig.member(IAD, rig.leader(IAD)).orderAlarm()).isEmpty();
    assertThat(ledgers(IAD)).noneMatch(it -> it.retirement() == Stage.NOT_RETIRING);
  }

  @Test
  void everyPartTellsItsObjectionToAnyNodeAndChangesNothing() {
    rig = rigWith(21);
    for (int part = 0; part < PARTS; part++) {
      assertThat(ask(IAD, part, (it, done) -> it.rehearse(SiteChange.fence("fra", false), done)))
          .extracting("code")
          .isEqualTo(Code.INVALID);
      assertThat(ask(IAD, part, (it, done) -> it.rehearse(SiteChange.RETIRE, done)))
          .isEqualTo(new Reply.Yes(0, "iad", false));
    }
    rig.pass(10_000);

    assertThat(ledgers(IAD)).allMatch(it -> it.retirement() == Stage.NOT_RETIRING);
  }

  private void give(int site, int part, SiteChange change) {
    assertThat(ask(site, part, change::giveTo)).isInstanceOf(Reply.Yes.class);
  }

  private Reply ask(int site, int part, BiConsumer<PartOrders, Consumer<Reply>> order) {
    List<Reply> replies = new ArrayList<>();
    SiteMember member = rig.member(site, 0);
    member.loop(part).execute(() -> order.accept(member.orders(part), replies::add));
    rig.world.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(6));
    return replies.getFirst();
  }

  private List<Ledger> ledgers(int site) {
    return IntStream.range(0, PARTS)
        .mapToObj(part -> requireNonNull(rig.member(site, rig.primary(site, part)).node(part)))
        .map(node -> node.ledger())
        .toList();
  }
}
