package dev.escrow.ledger.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.View;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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
  void aLaterRedemptionOfAnAccountRepeatsNeitherItsKeyNorItsName() {
    List<Request> requests = List.of(labelled("job-1"), redeem(OTHER, 2), labelled("job-2"));

    assertThat(encode(requests).length - encode(requests.subList(0, 2)).length).isEqualTo(18);
  }

  private static Request labelled(String id) {
    return new Request.Redeem(
        ONE, new RequestId(new Key(7, 7), RequestId.OWN, 0, Label.of("an-account", id)), 1);
  }

  @Test
  void randomRedemptionsOfEveryFormComeBackUnchanged() {
    var random = new SplittableRandom(1);
    List<Request> requests = new ArrayList<>();
    for (int i = 0; i < 5_000; i++) {
      int account = random.nextInt(1 + random.nextInt(2_000));
      var key = new Key(random.nextLong(), random.nextLong());
      boolean minted = random.nextBoolean();
      var id =
          new RequestId(
              random.nextInt(10) == 0 ? key : key.shortened(),
              minted ? random.nextInt(12) : RequestId.OWN,
              minted ? random.nextLong(1L << 48) : 0,
              random.nextInt(10) == 0
                  ? Label.NONE
                  : Label.of("account-" + account, "job-" + random.nextInt(120)));
      requests.add(
          new Request.Redeem(
              new Key(account, new SplittableRandom(account).nextLong()),
              id,
              1 + random.nextInt(3),
              random.nextInt(10) == 0,
              random.nextInt(300),
              random.nextInt(10) == 0 ? -5 : 0));
    }

    assertThat(Entry.decode(new Decoder(encode(requests))).requests()).isEqualTo(requests);
  }
}
