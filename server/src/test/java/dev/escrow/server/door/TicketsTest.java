package dev.escrow.server.door;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TicketsTest {
  /** What it kept would be memory that no limit on a connection counts. */
  @Test
  void nothingIsKeptOfABurstThatHasBeenAnswered() {
    var tickets = new Tickets();
    int[] issued =
        IntStream.range(0, 2_000).map(tag -> tickets.issue(tag, Call.Kind.REDEEM, 0, 10)).toArray();
    assertThat(tickets.mayBeGivenUp(issued[0], 5)).isFalse();
    Arrays.stream(issued).forEach(tickets::handIn);

    assertThat(tickets.heldBytes()).isZero();
    assertThat(tickets.mayBeGivenUp(issued[0], 5)).isTrue();
  }
}
