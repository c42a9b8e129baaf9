package dev.escrow.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.parts.SiteChange;
import dev.escrow.server.ingress.Ingress;
import dev.escrow.server.ingress.Metrics;
import dev.escrow.server.ingress.Orders;
import dev.escrow.server.ingress.Part;
import dev.escrow.server.machine.NettyLoop;
import dev.escrow.server.security.Guard;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two parts, of which the second has a loop of its own. */
class OrdersToPartsTest {
  @AutoClose private final NettyLoop siteLoop = new NettyLoop(_ -> {});
  @AutoClose private final NettyLoop ownLoop = new NettyLoop(_ -> {});
  private final ScriptedNode first = new ScriptedNode(siteLoop);
  private final ScriptedNode second = new ScriptedNode(ownLoop);
  private final Ingress ingress;

  OrdersToPartsTest() {
    first.otherParts.add(new Part(ownLoop, second));
    ingress =
        new Ingress(
            siteLoop,
            first,
            new Guard(null, InstantSource.system()),
            new Metrics(),
            () -> {
              throw new AssertionError("no order needs a view");
            });
  }

  @Test
  void anOrderIsDoneOnlyOnceEveryPartHasCarriedItOut() throws Exception {
    second.ready = false;
    assertThat(retire()).extracting("code").isEqualTo(Code.UNAVAILABLE);

    second.ready = true;
    assertThat(retire()).isInstanceOf(Reply.Yes.class);
    assertThat(first.ordered).containsExactly("retire", "retire");
    assertThat(second.ordered).containsExactly("retire", "retire");
  }

  @ParameterizedTest
  @EnumSource(names = {"INVALID", "UNAVAILABLE"})
  void anOrderThatOnePartObjectsToReachesNone(Code objection) throws Exception {
    second.rehearsal = new Reply.Problem(objection, "no");

    assertThat(retire()).isEqualTo(second.rehearsal);

    assertThat(first.ordered).isEmpty();
    assertThat(second.ordered).isEmpty();
  }

  @Test
  void aFenceGoesOnWithoutAPartThatIsDownButNotIfOneReachesTheSite() throws Exception {
    second.rehearsal = new Reply.Problem(Code.INVALID, "it is in reach");
    assertThat(change(SiteChange.fence("fra", false))).isEqualTo(second.rehearsal);
    assertThat(first.ordered).isEmpty();

    second.rehearsal = new Reply.Problem(Code.UNAVAILABLE, "no answer");
    change(SiteChange.fence("fra", false));
    assertThat(first.ordered).containsExactly("fence fra");
  }

  @Test
  void anOrderThatSomePartHasTakenIsNeverCalledRefused() throws Exception {
    first.rehearsal = new Reply.Yes(0, "iad", true);
    second.rehearsal = new Reply.Problem(Code.INVALID, "no");
    second.refuses = true;

    assertThat(retire()).extracting("code").isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aPartThatAnOrderDoesNotConcernCannotRefuseIt() throws Exception {
    second.refuses = true;
    assertThat(retireWhereConcerned()).isInstanceOf(Reply.Yes.class);

    first.refuses = true;
    assertThat(retireWhereConcerned()).extracting("code").isEqualTo(Code.INVALID);
  }

  @Test
  void aCreditGoesToItsAccountsPartAlone() throws Exception {
    assertThat(Parts.of("feed-6", 2)).isOne();

    this.<Reply>ask(
        (orders, done) ->
            orders.toPartOf("feed-6", (node, reply) -> node.credit("feed-6", 5, reply), done));

    assertThat(first.ordered).isEmpty();
    assertThat(second.ordered).containsExactly("credit feed-6");
  }

  @Test
  void lossesAreStillBeingCountedWhileOnlySomePartsHaveAFence() throws Exception {
    second.fenced = List.of();
    assertThat(losses(0).fenced()).isEmpty();
    assertThat(losses(0).counting()).isTrue();

    second.fenced = first.fenced;
    assertThat(losses(0).fenced()).containsExactly("sin");
    assertThat(losses(0).counting()).isFalse();
  }

  @Test
  void aPageLeadsOnWithinItsPart() throws Exception {
    assertThat(losses(0).page().next()).isEqualTo(2);
    assertThat(losses(7).page().next()).isEqualTo(9);
  }

  private Reply retire() throws Exception {
    return change(SiteChange.RETIRE);
  }

  private Reply retireWhereConcerned() throws Exception {
    return ask((orders, done) -> orders.toPartsConcerned(PartOrders::retire, done));
  }

  private Reply change(SiteChange change) throws Exception {
    return ask((orders, done) -> orders.change(change, done));
  }

  private PartOrders.Survey losses(long from) throws Exception {
    return ask((orders, done) -> orders.survey(from, null, done, () -> {}));
  }

  private <T> T ask(BiConsumer<Orders, Consumer<T>> errand) throws Exception {
    var answer = new CompletableFuture<T>();
    ingress.order(orders -> errand.accept(orders, answer::complete));
    return answer.get(20, SECONDS);
  }
}
