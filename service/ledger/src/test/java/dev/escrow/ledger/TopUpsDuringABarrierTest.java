package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Confirmation;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An empty account is topped up while requests wait for their barriers. */
class TopUpsDuringABarrierTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final int NORTH = 3;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(4, 50, new LossStories.NoLoans());
  private int ids;

  @Test
  void aTopUpPaysTheOldestRequestBeforeSmallerOnesThatCameLater() {
    Pending oldest = ask(EAST, 4);
    sites.elapse(10);
    List<Pending> later = IntStream.range(0, 4).mapToObj(_ -> ask(WEST, 1)).toList();

    topUp(4);
    sites.runUntilSettled();

    assertThat(oldest.isYes()).isTrue();
    assertThat(later).allMatch(each -> each.answer == No.INSUFFICIENT);
  }

  @Test
  void aGrantThatIsWithdrawnLeavesTheCeilingsFromBeforeIt() {
    ask(WEST, 3);
    sites.elapse(10);
    Pending beaten = ask(EAST, 2);
    pass(EAST, WEST);
    topUp(3);
    sites.see(WEST, 0, 1 << STEWARD);
    sites.heal();
    sites.deliver(WEST, STEWARD, Lane.URGENT);

    pass(EAST, NORTH);
    sites.deliver(STEWARD, EAST, Lane.URGENT);

    assertThat(beaten.answer).isEqualTo(No.INSUFFICIENT);
  }

  @Test
  void aCeilingThatCountedAWithdrawnGrantRefusesNobody() {
    var job = new Request.Redeem(ACME, sites.minted("refused", EAST), 3);
    assertThat(sites.settle(EAST, job)).isEqualTo(No.INSUFFICIENT);
    topUp(3);
    sites.runUntilSettled();
    long staleTicket = sites.ledger(EAST).nextTicket();
    sites.send(EAST, job.withAge(1000, 0));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    Pending next = ask(EAST, 2);

    sites.confirm(EAST, new Confirmation(staleTicket, false, 0));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    pass(EAST, WEST);
    pass(EAST, NORTH);
    sites.runUntilSettled();

    assertThat(next.isYes()).isTrue();
  }

  private Pending ask(int site, long units) {
    Pending answer =
        sites.send(site, new Request.Redeem(ACME, sites.minted("job" + ids++, site), units));
    sites.deliver(site, STEWARD, Lane.URGENT);
    return answer;
  }

  private void pass(int asker, int member) {
    sites.deliver(asker, member, Lane.URGENT);
    sites.deliver(member, STEWARD, Lane.URGENT);
  }

  private void topUp(long units) {
    sites.send(
        STEWARD, new Request.Purchase(ACME, "acme", Sites.own("order" + ids++), units, STEWARD));
  }
}
