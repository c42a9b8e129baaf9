package dev.escrow.node.dedup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.base.MalformedException;
import dev.escrow.ledger.dedup.StreamBatch;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.node.dedup.IndexMessage.Charges;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchCodecTest {
  @ParameterizedTest
  @CsvSource({"1, 21", "1000, 37"})
  void aBatchAcrossTwoGenerationsComesBackWholeFromSoManyBytesARecord(int accounts, int bytes) {
    var charges =
        new Charges(new StreamBatch(3, 1, 0, Position.of(2, 0), records(accounts), -5, 6));
    assertThat(IndexMessage.decode(charges.encode())).isEqualTo(charges);
    assertThat(charges.encode().length / 1000).isEqualTo(bytes);
  }

  @Test
  void aRecordBeyondItsBatchIsRefused() {
    byte[] encoded = new Charges(new StreamBatch(3, 1, 0, 10, records(1), -5, 6)).encode();
    assertThatThrownBy(() -> IndexMessage.decode(encoded)).isInstanceOf(MalformedException.class);
  }

  private static List<ChargeRecord> records(int accounts) {
    return IntStream.range(0, 1000)
        .mapToObj(
            n ->
                new ChargeRecord(
                    ChargeRecord.Kind.REDEMPTION,
                    new Key(n, -n),
                    new Key(n % accounts, 7),
                    1 + n % 8,
                    3,
                    Position.of(n / 500, 1 + n % 500),
                    1_000_000 + 3L * n))
        .toList();
  }
}
