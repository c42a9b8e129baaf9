package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The checks of a fence go by the steward that an account has, and not by its first one. */
class LossesAfterAMoveTest {
  private static final int DUB = 2;

  private final Story story = new Story(1, "iad", "ord", "dub");
  private final List<Request.Purchase> purchases = new ArrayList<>();

  @BeforeEach
  void moveTheAccountsToOrd() {
    var iad = requireNonNull(story.cluster.site(0).getFirst().running());
    iad.loop().execute(() -> iad.node().orders().moveTo("ord", _ -> {}));
    story.pass(3000);
    assertThat(story.ledger("dub").topology().stewardOfSlot(0)).isEqualTo(1);
    story.histories.addReader(
        chapter ->
            chapter.requests().stream()
                .filter(Request.Purchase.class::isInstance)
                .forEach(request -> purchases.add((Request.Purchase) request)));
  }

  @Test
  void aSaleIsKnownToTheSurvivorsOnceItsNewsHasArrivedAndNoSooner() {
    var bounds = new LossesBounded(story.histories, story.ledger("dub").topology(), DUB);
    story.histories.addReader(bounds);

    var cut = story.isolate("dub");
    var _ = story.buy("dub", story.mintedId("dub"), 4);
    story.pass(3000);
    assertThat(bounds.mustBeRemembered(purchases.getFirst())).isFalse();

    cut.heal();
    story.pass(3000);
    assertThat(bounds.mustBeRemembered(purchases.getFirst())).isTrue();
  }

  @Test
  void aLoanStaysInFlightUntilWhatItsHolderHasSaidHasReachedTheSteward() {
    var inFlight = new RightsInFlight(story.histories, DUB);
    List<Chapter.Transfer> loans = new ArrayList<>();
    story.histories.addReader(inFlight);
    story.histories.addReader(
        chapter -> chapter.transfers().stream().filter(t -> t.to() == DUB).forEach(loans::add));
    var _ = story.buy("ord", story.ownId(), 9000);
    story.world.runUntil(() -> !loans.isEmpty(), Duration.ofSeconds(60));
    Chapter.Transfer loan = loans.getFirst();

    story.stallConnections("dub", "ord");
    var _ = story.redeem("dub", story.ownId(), 9000);
    story.pass(200);

    assertThat(story.ledger("dub").held(loan.account())).isEqualTo(loan.units());
    assertThat(inFlight.atMost(loan.account())).isEqualTo(loan.units());
  }
}
