package dev.escrow.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ListedChargesTest {
  private static final Instant NOW = Instant.ofEpochSecond(1_800_000_000);
  private static final Instant EARLIER = NOW.minusSeconds(5);
  private static final Call JOB = Call.redeem("acme", "job", 5);
  private static final Call OTHER = Call.redeem("acme", "other", 5);

  @Test
  void itFindsTheLargestChargeOfAnIdEvenBeyondTheEndOfALaggingFeed() {
    var east =
        feed(
            page(
                NOW,
                event(Event.Type.REDEMPTION, "job", 3),
                event(Event.Type.WITHDRAWAL, "other", 5)));
    var west = feed(page(EARLIER), page(NOW, event(Event.Type.REDEMPTION, "job", 4)));

    var charges = ListedCharges.read(List.of(east, west), List.of(JOB, OTHER), NOW);

    assertThat(charges.unitsOf(JOB)).isEqualTo(4);
    assertThat(charges.unitsOf(OTHER)).isZero();
    assertThat(charges.failures()).isEmpty();
  }

  @Test
  void aFeedThatFailsIsReportedAndTheOthersStillCount() {
    var east = feed(page(NOW, event(Event.Type.REDEMPTION, "job", 3)));
    var west = feed(new FeedReply.Failure(Code.UNAVAILABLE, "no node answers"));

    var charges = ListedCharges.read(List.of(east, west), List.of(JOB), NOW);

    assertThat(charges.unitsOf(JOB)).isEqualTo(3);
    assertThat(charges.failures()).hasSize(1);
  }

  private static Supplier<FeedReply> feed(FeedReply... pages) {
    return List.of(pages).iterator()::next;
  }

  private static FeedReply page(Instant through, Event... events) {
    return new FeedReply.Events(List.of(events), 0, false, through, List.of(), 0);
  }

  private static Event event(Event.Type type, String id, long units) {
    return new Event("east", 1, EARLIER, type, "acme", id, "", units, 0);
  }
}
