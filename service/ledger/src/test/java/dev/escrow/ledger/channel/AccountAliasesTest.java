package dev.escrow.ledger.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccountAliasesTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  private void buy(Key account, long units) {
    sites.settle(STEWARD, new Request.Purchase(account, "a", Sites.own("b" + units), units, EAST));
  }

  @Test
  void aReportCostsTheLinkThreeBytesForItsAccount() {
    Key acme = Sites.key("acme");
    buy(acme, 100);
    sites.send(EAST, new Request.Redeem(acme, Sites.own("a"), 1));
    sites.send(STEWARD, new Request.Balance(acme));
    sites.deliver(STEWARD, EAST, Lane.URGENT);
    Outbox outbox = sites.ledger(EAST).streams().outbox(STEWARD, Lane.URGENT);
    int reportBytes = 8;
    int polledBytes = 12;
    assertThat(outbox.frame(outbox.end() - 1, 1).bytes()).isEqualTo(3 + reportBytes + polledBytes);
  }

  @Test
  void accountsThatWouldShareANicknameAreNeverConfused() {
    // One shard, and sixteen prefixes at its two ends, so that probes run long and wrap round.
    SplittableRandom random = new SplittableRandom(1);
    List<Key> accounts =
        Stream.generate(
                () ->
                    new Key(
                        random.nextLong() >>> 12,
                        (random.nextLong() << 32)
                            | Integer.toUnsignedLong(random.nextInt(-1 << 23, 1 << 23))))
            .limit(200)
            .toList();
    for (int i = 0; i < accounts.size(); i++) {
      buy(accounts.get(i), 100 + i);
      sites.reload(i % 3);
    }
    for (int i = 0; i < accounts.size(); i++) {
      sites.settle(EAST, new Request.Redeem(accounts.get(i), Sites.own("a" + i), 10));
      sites.settle(EAST, new Request.Redeem(accounts.get(i), Sites.own("rest" + i), 89));
    }
    for (int i = 0; i < accounts.size(); i++) {
      assertThat(sites.heldEverywhere(accounts.get(i))).isEqualTo(i + 1);
    }
  }
}
