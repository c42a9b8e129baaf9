package dev.escrow.ledger.billing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.NoLoans;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which errors of the sites' clocks the feeds record, for an archiver that may come much later. */
class FeedClocksTest {
  private static final int SELLER = 0;
  private static final int SPENDER = 1;
  private static final long HOUR = 3_600_000;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(2, 50, new NoLoans());
  private final long expiryMillis = sites.wallMillis + 5 * HOUR;
  private int jobs;

  @BeforeEach
  void buyLastingUnitsAtTheSpender() {
    sites.settle(
        SPENDER,
        new Request.Purchase(ACME, "acme", sites.minted("lasting", SPENDER), 900, SPENDER));
  }

  /** Returns the event's date. */
  private long buyALot() {
    var id =
        new RequestId(Sites.key("lot"), RequestId.OWN, 0, Label.of("acme", "lot", expiryMillis));
    sites.settle(SELLER, new Request.Purchase(ACME, "acme", id, 100, SELLER));
    return sites.ledger(SELLER).site.feed.millis();
  }

  private long spend() {
    sites.settle(SPENDER, new Request.Redeem(ACME, Sites.own("job " + jobs++), 1));
    return sites.ledger(SPENDER).site.feed.millis();
  }

  private long errorAt(long millis) {
    return IntStream.range(0, sites.count())
        .peek(sites::reload)
        .boxed()
        .flatMap(site -> sites.ledger(site).site.feed.clockErrors.all().stream())
        .filter(span -> span.getSinceMillis() <= millis && millis <= span.getUntilMillis())
        .mapToLong(span -> span.getMostMillis())
        .max()
        .orElse(0);
  }

  @Test
  void rightClocksShowNoErrorEvenAcrossACut() {
    long bought = buyALot();
    sites.isolate(SPENDER);
    sites.elapse(5 * HOUR);
    spend();
    sites.heal();
    sites.runUntilQuiet();

    assertThat(errorAt(bought) + errorAt(expiryMillis)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 300, HOUR})
  void theErrorAtAPurchaseReachesALaterDebitThatIsDatedBeforeIt(long leadMillis) {
    sites.wallErrorMillis[SELLER] = leadMillis;
    long bought = buyALot();
    long spent = spend();

    assertThat(spent).isBetween(bought - errorAt(bought), bought - 1);
  }

  /** See journal/bug-a-far-clock-told-nobody.md. */
  @Test
  void aSiteWhoseClockIsFarPastEveryExpiryStillShowsItsError() {
    buyALot();
    sites.runUntilQuiet();
    sites.wallErrorMillis[SPENDER] = 8 * HOUR;
    long spent = spend();
    sites.runUntilQuiet();

    assertThat(spent).isBetween(expiryMillis, expiryMillis + errorAt(expiryMillis) - 1);
  }

  @Test
  void itAlsoDoesIfTheSitesWereCutOffForLongerThanTheError() {
    sites.isolate(SPENDER);
    sites.wallErrorMillis[SELLER] = 5_000;
    sites.see(SELLER, 1 << SPENDER, 0); // It sells only until it has proven the cut.
    long bought = buyALot();
    sites.isolate(SPENDER);
    long spent = spend();
    sites.elapse(HOUR);
    sites.heal();
    sites.runUntilQuiet();

    assertThat(spent).isBetween(bought - errorAt(bought), bought - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theErrorAtAnExpiryReachesAnEarlierDebitThatIsDatedAfterIt(boolean onlyWithinACut) {
    buyALot();
    if (onlyWithinACut) {
      sites.isolate(SPENDER);
    }
    sites.elapse(5 * HOUR - 1_000);
    sites.wallErrorMillis[SPENDER] = 5_000;
    long spent = spend();
    sites.elapse(HOUR);
    sites.wallErrorMillis[SPENDER] = 0;
    sites.elapse(60_000);
    sites.heal();
    sites.runUntilQuiet();

    assertThat(spent).isBetween(expiryMillis, expiryMillis + errorAt(expiryMillis) - 1);
  }
}
