package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.steward.Book;
import java.util.stream.IntStream;

/** The steps that stories of lost sites share. They begin with four sites and one steward. */
public abstract class LossStories {
  static final int STEWARD = 0;
  static final int HEIR = 1;
  static final int WEST = 2;
  static final int EAST = 3;
  static final Key ACME = Sites.key("acme");
  static final long HOUR = 3_600_000;

  /** Time passes in steps of about this long at most, since each can end only one generation. */
  static final long STEP_MILLIS = 600_000;

  public static final class NoLoans extends EvenSplit {
    @Override
    public void place(Book book) {}
  }

  Sites sites = new Sites(4, 50, new EvenSplit());
  int lost;

  static Request order(String id, long units) {
    return new Request.Purchase(ACME, "acme", own(id), units, STEWARD);
  }

  Request mintedOrder(int site, long units) {
    return new Request.Purchase(ACME, "acme", sites.minted("order at " + site, site), units, site);
  }

  static Request redeem(String id, long units) {
    return new Request.Redeem(ACME, own(id), units);
  }

  void pass(long millis) {
    long parts = Math.max(10, millis / STEP_MILLIS);
    for (int part = 0; part < parts; part++) {
      sites.runUntilSettled();
      sites.elapse(millis / parts);
    }
    sites.runUntilSettled();
  }

  void beginToFence(int site) {
    lost |= 1 << site;
    sites.cutOff(lost);
    assertThat(sites.send(HEIR, new Request.Fence(site, true)).isYes()).isTrue();
  }

  void fence(int site) {
    beginToFence(site);
    sites.runUntilSettled();
  }

  long heldBySurvivors() {
    return IntStream.range(0, sites.count())
        .filter(site -> (lost >> site & 1) == 0)
        .mapToLong(site -> sites.ledger(site).held(ACME))
        .sum();
  }

  long purchased() {
    Answer read = sites.settle(HEIR, new Request.Balance(ACME));
    return ((Answer.Balance) requireNonNull(read)).purchased();
  }

  long writtenOff() {
    return sites.ledger(HEIR).writtenOff(0).losses().stream()
        .mapToLong(Loss::units)
        .findFirst()
        .orElse(0);
  }

  void reach(int seller, int... others) {
    for (int other : others) {
      sites.deliver(seller, other, Lane.URGENT);
      sites.deliver(other, seller, Lane.URGENT);
    }
  }

  void loseAndFence(int... gone) {
    IntStream.of(gone).forEach(site -> lost |= 1 << site);
    sites.cutOff(lost);
    int survivor = Integer.numberOfTrailingZeros(~lost);
    IntStream.of(gone).forEach(site -> sites.send(survivor, new Request.Fence(site, true)));
    sites.runUntilSettled();
  }

  void assertPurchased(long units) {
    int steward = Integer.numberOfTrailingZeros(~lost);
    assertThat(sites.settle(steward, new Request.Balance(ACME)))
        .extracting("purchased")
        .isEqualTo(units);
    assertThat(sites.ledger(steward).writtenOff(0).losses())
        .containsExactly(new Loss("acme", units - heldBySurvivors(), 0));
  }
}
