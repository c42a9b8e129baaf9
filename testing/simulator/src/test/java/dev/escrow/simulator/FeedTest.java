package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A site's feed through restarts, lost disks and short disks. */
class FeedTest {
  private static final Store.Settings SMALL_STORE =
      new Store.Settings(1 << 12, 1 << 20, 16 << 10, 0);
  private static final int JOBS = 5_000;

  private final LoneSite site = new LoneSite(1, 3, SMALL_STORE);

  FeedTest() {
    site.buy(1_000_000);
  }

  private List<Event> eventsAt(int node) {
    List<Event> events = new ArrayList<>();
    EventQuery query = EventQuery.fromOldest().withLimit(777);
    for (boolean more = true; more; ) {
      var page = (FeedReply.Events) site.events(node, query);
      events.addAll(page.events());
      query = query.withAfter(page.next());
      more = page.more();
    }
    return events;
  }

  @Test
  void everyNodeHasTheSameEventsAfterALossOfPowerAndOfADisk() {
    site.redeem(JOBS);
    List<Event> before = eventsAt(0);
    assertThat(before.stream().map(Event::seq))
        .isEqualTo(LongStream.rangeClosed(1, JOBS + 1).boxed().toList());

    site.losePower(site.members());
    site.start(site.members());
    site.pass(5_000);
    site.wipe(List.of(1));
    site.start(List.of(1));
    site.pass(5_000);
    site.redeem(JOBS + 100);

    List<Event> after = eventsAt(1);
    assertThat(after).hasSize(JOBS + 101).isEqualTo(eventsAt(0)).isEqualTo(eventsAt(2));
    assertThat(after.subList(0, before.size())).isEqualTo(before);
  }

  @Test
  void aFeedOverItsLimitLosesItsOldestEventsAndSaysWhereToGoOn() {
    site.feedBytes = 20_000;
    site.handOutFile();
    site.pass(1_000);
    site.redeem(JOBS);
    site.ask(0, Call.balance(LoneSite.ACCOUNT));

    var failure = (FeedReply.Failure) site.events(2, EventQuery.fromOldest().withAfter(0));

    assertThat(failure.problem().code()).isEqualTo(Code.EXPIRED);
    assertThat(eventsAt(1))
        .hasSizeBetween(1_000, 1_300)
        .first()
        .extracting(Event::seq)
        .isEqualTo(failure.oldest() + 1);
    assertThat(site.events(0, EventQuery.fromOldest().withAfter(failure.oldest() - 1)))
        .isEqualTo(failure);
  }

  private Reply acknowledge(Event event, long stamp, long millis) {
    var proof = new Acknowledgement.Proof(stamp, millis, Long.MAX_VALUE, Long.MIN_VALUE);
    var word = new Acknowledgement("ours", "", "", event.seq(), true, proof);
    return site.order(0, (node, done) -> node.acknowledge(word, done));
  }

  private void acknowledge(long seq) {
    var word = new Acknowledgement("ours", "", "", seq, true);
    assertThat(site.order(0, (node, done) -> node.acknowledge(word, done)))
        .isInstanceOf(Reply.Yes.class);
  }

  @Test
  void aWordAboutAnotherFeedOrAboutEventsThatTheSiteHasLostIsRefused() {
    site.redeem(100);
    var page = (FeedReply.Events) site.events(0, EventQuery.fromOldest());
    for (Event event : List.of(page.events().getFirst(), page.events().getLast())) {
      long millis = event.time().toEpochMilli();

      assertThat(acknowledge(event, page.stamp() + 1, millis)).isInstanceOf(Reply.Problem.class);
      assertThat(acknowledge(event, page.stamp(), millis + 1)).isInstanceOf(Reply.Problem.class);
      assertThat(acknowledge(event, page.stamp(), millis)).isInstanceOf(Reply.Yes.class);
    }
  }

  private List<String> alarms() {
    return site.status(site.leader()).alarms();
  }

  @Test
  void eventsAreKeptUntilTheArchiverHasThem() {
    site.feedBytes = 20_000;
    site.handOutFile();
    site.pass(1_000);
    long archived = ((FeedReply.Events) site.events(0, EventQuery.fromOldest())).next();
    acknowledge(archived);

    site.redeem(JOBS);
    site.losePower(site.members());
    site.start(site.members());
    site.pass(5_000);
    site.wipe(List.of(1));
    site.start(List.of(1));
    site.pass(5_000);

    assertThat(site.redeem(JOBS + 100)).allMatch(Reply.Yes.class::isInstance);
    assertThat(eventsAt(1)).hasSize(JOBS + 101).isEqualTo(eventsAt(0));
    assertThat(alarms()).singleElement().asString().contains("archiver ours is far behind");

    acknowledge(JOBS + 101);
    site.ask(0, Call.balance(LoneSite.ACCOUNT));

    assertThat(eventsAt(1)).hasSizeBetween(1_000, 1_300);
    assertThat(alarms()).isEmpty();
  }

  /** Returns how many were charged. */
  private int redeemUntilTurnedAway() {
    site.members().forEach(node -> site.disk(node).setCapacity(2 << 20));
    acknowledge(0);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int job = 0; job < 10_000; job++) {
      replies.add(site.send(0, Call.redeem(LoneSite.ACCOUNT, "x".repeat(250) + job, 1)));
      site.pass(job % 10 == 0 ? 50 : 0);
    }
    site.pass(2_500);
    assertThat(replies.getLast().join()).extracting("code").isEqualTo(Code.OVERLOADED);
    return (int) replies.stream().filter(reply -> reply.join() instanceof Reply.Yes).count();
  }

  @Test
  void unarchivedEventsTurnCallersAwayWhileTheDisksStillHaveRoomForOtherSites() {
    int charged = redeemUntilTurnedAway();

    assertThat(eventsAt(0)).hasSize(charged + 1).hasSizeGreaterThan(1_000);
    assertThat(site.status(site.leader()).progress().majoritySpace()).isEqualTo(DiskSpace.AMPLE);
    assertThat(alarms()).singleElement().asString().contains("no room for new writes");

    acknowledge(charged + 1);
    site.pass(2_000);

    assertThat(site.redeem(100)).allMatch(Reply.Yes.class::isInstance);
  }

  @Test
  void aReleaseFreesDisksThatHaveSinceFilled() {
    redeemUntilTurnedAway();
    for (long capacity = 2 << 20;
        site.status(site.leader()).progress().majoritySpace().isBetterThan(DiskSpace.CRITICAL);
        capacity -= 8 << 10) {
      for (int node : site.members()) {
        site.disk(node).setCapacity(capacity);
      }
      site.pass(1_000);
    }

    assertThat(site.order(0, (node, done) -> node.releaseArchiver("ours", done)))
        .isInstanceOf(Reply.Yes.class);
    site.pass(60_000);

    assertThat(site.redeem(100)).allMatch(Reply.Yes.class::isInstance);
  }

  @Test
  void shortDisksShortenTheFeedAndTurnNoCallerAway() {
    site.members().forEach(node -> site.disk(node).setCapacity(2 << 20));
    int jobs = 10_000;
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int job = 0; job < jobs; job++) {
      replies.add(site.send(0, Call.redeem(LoneSite.ACCOUNT, "x".repeat(250) + job, 1)));
      site.pass(job % 10 == 0 ? 50 : 0);
    }
    site.pass(2_500);

    assertThat(replies).allMatch(reply -> reply.join() instanceof Reply.Yes);
    assertThat(eventsAt(0))
        .hasSizeBetween(1_000, jobs - 1_000)
        .last()
        .extracting(Event::seq)
        .isEqualTo(jobs + 1L);
  }

  @Test
  void oneNodesSmallLimitDropsNothingWhileAnotherNodeIsSilent() {
    site.redeem(JOBS);
    int leader = site.leader();
    int odd = (leader + 1) % 3;
    site.feedBytes = 1;
    site.losePower(List.of(odd));
    site.start(List.of(odd));
    site.pass(5_000);
    assertThat(eventsAt(odd)).hasSize(JOBS + 1);

    site.losePower(List.of(leader));
    site.pass(3_000);
    site.redeem(JOBS + 1);

    assertThat(eventsAt(odd)).hasSize(JOBS + 2);
  }

  @Test
  void anIdleFeedKeepsUpWithTheClock() {
    var first = (FeedReply.Events) site.events(0, EventQuery.fromOldest());
    site.pass(60_000);

    var later = (FeedReply.Events) site.events(0, EventQuery.fromOldest().withAfter(first.next()));

    assertThat(later.events()).isEmpty();
    assertThat(later.through()).isAfterOrEqualTo(first.through().plusSeconds(60));
  }

  @Test
  void aNodeWithoutAMajorityGivesOutWhatItHasButDoesNotCallThatAll() {
    site.redeem(10);
    site.losePower(List.of(1, 2));

    var page = (FeedReply.Events) site.events(0, EventQuery.fromOldest());
    var rest = (FeedReply.Failure) site.events(0, EventQuery.fromOldest().withAfter(page.next()));

    assertThat(page.events()).hasSize(11);
    assertThat(page.more()).isTrue();
    assertThat(rest.problem().code()).isEqualTo(Code.UNAVAILABLE);
  }
}
