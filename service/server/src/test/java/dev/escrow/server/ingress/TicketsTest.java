package dev.escrow.server.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TicketsTest {
  /** What it kept would be memory that no limit on a connection counts. */
  @ParameterizedTest
  @ValueSource(ints = {600, 2_000})
  void nothingIsKeptOfABurstThatHasBeenAnswered(int calls) {
    var tickets = new Tickets();
    int[] issued =
        IntStream.range(0, calls).map(tag -> tickets.issue(tag, Call.Kind.REDEEM, 0)).toArray();
    Arrays.stream(issued).forEach(tickets::handIn);

    assertThat(tickets.heldBytes()).isZero();
  }
}
