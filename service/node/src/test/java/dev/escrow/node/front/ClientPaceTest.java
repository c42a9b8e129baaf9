package dev.escrow.node.front;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.node.config.Millis;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientPaceTest {
  @ParameterizedTest
  @CsvSource({"4, 2", "8, 4", "12, 9", "16, 16", "25, 25"})
  void aBusySitesClientsSendOneBatchForEachRecord(long recordMillis, long clientMillis) {
    assertThat(ClientPace.beside(Millis.toNanos(recordMillis)))
        .isEqualTo(Millis.toNanos(clientMillis));
  }
}
