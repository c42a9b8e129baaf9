package dev.escrow.workload.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.escrow.workload.Examples;
import dev.escrow.workload.model.Accounts;
import dev.escrow.workload.model.Draws;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Workload;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The check values of {@code FORMAT.md}. */
class CheckValuesTest {
  private final Workload peak = Examples.file("peak");
  private final Accounts accounts = new Accounts(peak);

  @Test
  void theFirstArrivalOfStreamTwo() {
    var arrival = new Arrivals(peak, accounts, 2, Shard.WHOLE);
    long requestHash = new Job.Place(2, 0, 0).hash(peak.seed(), 6);

    assertThat(arrival.dueNanos()).isCloseTo(7524, within(1L));
    assertThat(arrival.account()).isEqualTo(53288);
    assertThat(accounts.name(53288)).isEqualTo("4f4ef92a9468e288");
    assertThat(accounts.allowance(53288)).isEqualTo(509110);
    assertThat(peak.wan().sites().get(arrival.site())).isEqualTo("sjc");
    assertThat(arrival.stream.units().draw(Draws.uniform(requestHash, 0))).isEqualTo(1);
    assertThat(new RequestIds(peak.wan().sites(), 0).of(arrival, 0, arrival.site(), requestHash))
        .isEqualTo("2e5cdeaa87838284bb17a6a70cbcd686");
  }

  @Test
  @Tag("long")
  void theNumberOfRedemptions() {
    long redemptions =
        IntStream.range(0, peak.streams().size())
            .filter(stream -> peak.streams().get(stream).op() == Stream.Op.REDEEM)
            .parallel()
            .mapToLong(this::requests)
            .sum();

    assertThat(redemptions).isEqualTo(53_130_000);
  }

  private long requests(int stream) {
    long requests = 0;
    var arrivals = new Arrivals(peak, accounts, stream, Shard.WHOLE);
    for (; arrivals.dueNanos() != Long.MAX_VALUE; arrivals.next()) {
      requests += arrivals.batch();
    }
    return requests;
  }
}
