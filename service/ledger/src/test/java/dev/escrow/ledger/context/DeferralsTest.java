package dev.escrow.ledger.context;

import static dev.escrow.ledger.Sites.key;
import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.channel.MessageCodec;
import dev.escrow.ledger.channel.Outbox;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a cut leaves for a steward grows with its accounts, and not with the cut's length. */
class DeferralsTest {
  private static final int STEWARD = 0;
  private static final int SELLER = 2;
  private static final int OTHER = 3;
  private static final Key ACCOUNT = key("acme");

  private final Sites sites = new Sites(4, 20, new EvenSplit());
  private int ids;

  private Request purchase(String account, long units) {
    return new Request.Purchase(
        key(account), account, sites.minted("p" + ids++, SELLER), units, SELLER);
  }

  private Request redemption(Key account, int site, long units) {
    return new Request.Redeem(account, sites.minted("r" + ids++, site), units);
  }

  private void buyInACut(int purchases) {
    assertThat(sites.settle(SELLER, purchase("acme", 1))).isInstanceOf(Answer.Yes.class);
    sites.isolate(STEWARD);
    for (int i = 1; i < purchases; i++) {
      assertThat(sites.settle(SELLER, purchase("acme", 1))).isInstanceOf(Answer.Yes.class);
    }
  }

  /** How many messages the steward has yet to get, in both lanes of all sites. */
  private int backlog() {
    List<Message> messages = new ArrayList<>();
    for (int from = 1; from < sites.count(); from++) {
      for (Lane lane : Lane.ALL) {
        Outbox outbox = sites.ledger(from).streams().outbox(STEWARD, lane);
        long next = sites.ledger(STEWARD).streams().cursor(from, lane);
        for (; next < outbox.end(); next++) {
          MessageCodec.skim(outbox.frame(next, 0).records().getFirst(), messages::add);
        }
      }
    }
    return messages.size();
  }

  @Test
  void purchasesTheirCopiesAndGiftsAreAddedUp() {
    sites.meet();
    buyInACut(500);
    for (int i = 0; i < 200; i++) {
      int site = i % 2 == 0 ? OTHER : SELLER;
      assertThat(sites.settle(site, redemption(ACCOUNT, site, 1))).isInstanceOf(Answer.Yes.class);
    }
    IntStream.range(0, sites.count()).forEach(sites::reload);
    sites.heal();

    assertThat(backlog()).isLessThan(10);
    assertThat(sites.settle(1, redemption(ACCOUNT, 1, 301))).isEqualTo(Answer.No.INSUFFICIENT);
    assertThat(sites.settle(1, redemption(ACCOUNT, 1, 300))).isInstanceOf(Answer.Yes.class);
  }

  /** Rows never go, and a side of three has news for all the others. */
  @Test
  void aSaleThatWaitsForManySitesTakesNoMoreMemoryThanOneThatWaitsForOne() {
    assertThat(rowBytesAfterSellingInACutOf(0b111 << SELLER))
        .isCloseTo(rowBytesAfterSellingInACutOf(~(1 << OTHER)), withinPercentage(10));
  }

  private long rowBytesAfterSellingInACutOf(int side) {
    var twelve = new Sites(12, 20, new EvenSplit());
    twelve.split(side);
    twelve.sendAll(SELLER, IntStream.range(0, 2_000).mapToObj(i -> purchase("a" + i, 5)).toList());
    return twelve.ledger(SELLER).imageBytes();
  }

  @Test
  void nobodyIsRefusedBeforeTheLastBatchHasLeft() {
    int accounts = 30_000;
    for (int round = 0; round < 2; round++) {
      sites.sendAll(
          SELLER, IntStream.range(0, accounts).mapToObj(i -> purchase("a" + i, 5)).toList());
      sites.runUntilQuiet();
      sites.isolate(STEWARD);
    }
    sites.heal();

    Key last = key("a" + (accounts - 1));
    Sites.Pending all = sites.send(STEWARD, new Request.Redeem(last, own("all"), 10));
    sites.runUntilQuiet();
    assertThat(sites.ledger(SELLER).maxIdleMillis()).isEqualTo(Deferrals.BATCH_MILLIS);
    sites.reload(SELLER);
    sites.runUntilSettled();

    assertThat(all.isYes()).isTrue();
    assertThat(sites.settle(OTHER, redemption(last, OTHER, 1))).isEqualTo(Answer.No.INSUFFICIENT);
  }

  @Test
  void theWitnessesTotalOutlivesTheSeller() {
    buyInACut(50);
    sites.cutOff(1 << SELLER);

    assertThat(sites.settle(STEWARD, new Request.Fence(SELLER, false)))
        .isInstanceOf(Answer.Yes.class);
    sites.runUntilSettled();

    assertThat(sites.settle(STEWARD, new Request.Balance(ACCOUNT)))
        .isInstanceOfSatisfying(
            Answer.Balance.class, balance -> assertThat(balance.purchased()).isEqualTo(50));
  }

  @Test
  void anHeirCountsEachDeferredPurchaseOnce() {
    buyInACut(50);

    assertThat(sites.settle(1, new Request.Fence(STEWARD, false))).isInstanceOf(Answer.Yes.class);
    sites.runUntilSettled();

    assertThat(sites.settle(OTHER, redemption(ACCOUNT, OTHER, 51)))
        .isEqualTo(Answer.No.INSUFFICIENT);
    assertThat(sites.settle(OTHER, redemption(ACCOUNT, OTHER, 50))).isInstanceOf(Answer.Yes.class);
  }
}
