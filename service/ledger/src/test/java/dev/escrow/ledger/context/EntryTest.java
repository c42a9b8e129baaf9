package dev.escrow.ledger.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.View;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryTest {
  private static final Key ONE = new Key(1, 1);
  private static final Key OTHER = new Key(1, 2);

  private static Request redeem(Key account, long id) {
    return new Request.Redeem(account, RequestId.own(new Key(id, id)), 1);
  }

  private static byte[] encode(List<Request> requests) {
    var entry =
        new Entry(
            0,
            0,
            View.CONNECTED,
            false,
            Objections.News.NONE,
            null,
            List.of(),
            List.of(),
            requests);
    return entry.encode(new Encoder()).take();
  }

  @Test
  void everyRequestKeepsItsAccount() {
    List<Request> requests =
        List.of(
            redeem(ONE, 1),
            redeem(ONE, 2),
            new Request.Balance(ONE),
            redeem(OTHER, 3),
            new Request.Reopen(0),
            redeem(OTHER, 4),
            redeem(ONE, 5));

    assertThat(Entry.decode(new Decoder(encode(requests))).requests()).isEqualTo(requests);
  }

  @Test
  void consecutiveRequestsForOneAccountNameItOnce() {
    byte[] same = encode(List.of(redeem(ONE, 1), redeem(ONE, 2)));
    byte[] different = encode(List.of(redeem(ONE, 1), redeem(OTHER, 2)));

    assertThat(same).hasSize(different.length - 2 * Long.BYTES);
  }
}
