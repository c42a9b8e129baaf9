package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.time.Duration;
import java.util.List;

/** Calls of every kind that are made before an upgrade, and must stand after it. */
final class EarlierCalls {
  static final String ACCOUNT = "initech";

  /** Two jobs of 100 have had 30 refunded each, and 5 units are withdrawn. */
  static final long LEFT_BEFORE = 1_000 - 2 * 70 - 5;

  /** Each job has had 10 more refunded, and each of two holds 20 captured. */
  static final long LEFT_AFTER = LEFT_BEFORE + 2 * 10 - 2 * 20;

  private final EscrowClient iad;
  private final EscrowClient fra;
  private final EscrowClient.Feed feed;
  private final List<String> jobs;
  private final List<String> holds;
  private final List<Event> events;

  EarlierCalls(EscrowClient iad, EscrowClient fra, int parts) {
    feed = fra.feed(Parts.of(ACCOUNT, parts));
    this.iad = iad;
    this.fra = fra;
    jobs = List.of("job", fra.newId());
    holds = List.of("held", fra.newId());
    assertThat(iad.purchase(ACCOUNT, "order", 1_000)).isInstanceOf(Reply.Yes.class);
    for (String job : jobs) {
      assertThat(fra.redeem(ACCOUNT, job, 100)).isInstanceOf(Reply.Yes.class);
      assertThat(fra.refund(ACCOUNT, job, 30)).isInstanceOf(Reply.Refund.class);
    }
    for (String hold : holds) {
      assertThat(fra.hold(ACCOUNT, hold, 50, Duration.ofHours(1))).isInstanceOf(Reply.Hold.class);
    }
    assertThat(iad.withdraw(ACCOUNT, "fee", 5)).isInstanceOf(Reply.Yes.class);
    assertThat(fra.cancel(ACCOUNT, "dropped")).isEqualTo(new Reply.Cancellation(true, 0, "fra"));
    assertThat(fra.freeze(ACCOUNT)).isInstanceOf(Reply.Freeze.class);
    events = firstEvents();
  }

  void assertThatAllStandAndCloseTheHolds() {
    assertThat(events).isNotEmpty();
    assertThat(firstEvents()).containsSequence(events);
    assertThat(fra.redeem(ACCOUNT, "fresh", 1)).extracting("code").isEqualTo(Code.FROZEN);
    assertThat(fra.redeem(ACCOUNT, "dropped", 1)).extracting("code").isEqualTo(Code.CANCELLED);
    assertThat(fra.purchase(ACCOUNT, "order", 1_000)).extracting("replayed").isEqualTo(true);
    for (String job : jobs) {
      assertThat(fra.redeem(ACCOUNT, job, 100)).isEqualTo(new Reply.Yes(100, "fra", true));
      assertThat(fra.refund(ACCOUNT, job, 40)).isInstanceOf(Reply.Refund.class);
    }
    for (String hold : holds) {
      assertThat(fra.capture(ACCOUNT, "fra", hold, 20)).isInstanceOf(Reply.Hold.class);
    }
    assertThat(iad.balance(ACCOUNT)).extracting("remaining").isEqualTo(LEFT_AFTER);
  }

  private List<Event> firstEvents() {
    return ((FeedReply.Events) feed.events(EventQuery.fromOldest().withAccount(ACCOUNT))).events();
  }
}
