package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The feed on real processes: over HTTP, through the Java library, and from the command line. */
@ExtendWith(SharedDemo.Provider.class)
class FeedIT {
  private final SharedDemo demo;
  private final Http fra;

  FeedIT(SharedDemo demo) {
    this.demo = demo;
    fra = demo.http("fra", 1);
  }

  private List<Event> eventsOf(String account) {
    List<Event> events = new ArrayList<>();
    for (String site : SharedDemo.SITES) {
      EventQuery query = EventQuery.fromOldest().withAccount(account).withLimit(2);
      for (boolean more = true; more; ) {
        var page = (FeedReply.Events) demo.client(site).events(query);
        events.addAll(page.events());
        query = query.withAfter(page.next());
        more = page.more();
      }
    }
    return events;
  }

  @Test
  void aYesHasOneEventWithItsCallersIdAndAReplayOrARefusalHasNone() throws Exception {
    String account = demo.accountWith(100);
    String id = "=1+1,<b>\\'job'/7";
    fra.redeem(account, id, 30);
    fra.redeem(account, id, 30);
    assertThat(fra.redeem(account, "too-large", 71).status()).isEqualTo(402);
    demo.client("sin").hold(account, "held", 20, Duration.ofHours(1));
    demo.client("iad").capture(account, "sin", "held", 5);

    List<Event> events = eventsOf(account);

    assertThat(events)
        .extracting(Event::type, Event::id, Event::units)
        .containsExactlyInAnyOrder(
            tuple(Event.Type.PURCHASE, "opening", 100L),
            tuple(Event.Type.REDEMPTION, id, 30L),
            tuple(Event.Type.REDEMPTION, "held", 5L));
    Event event = events.stream().filter(each -> each.id().equals(id)).findAny().orElseThrow();
    for (int node = 0; node < 3; node++) {
      JsonNode page =
          demo.http("fra", node).get("/v1/events?limit=1&after=" + (event.seq() - 1)).json();
      assertThat(page.path("next").asLong()).isEqualTo(event.seq());
      assertThat(page.path("events").path(0).fieldNames())
          .toIterable()
          .containsExactly("site", "seq", "time", "type", "account", "id", "ref", "units");
      assertThat(page.path("events").path(0).path("id").asText()).isEqualTo(id);
    }
  }

  @Test
  void anIdThatTwoSitesChargedHasADuplicateUnderTheSameRefAndTheEventsAddUp() throws Exception {
    String account = demo.accountSpreadWith(9_000);
    demo.cutOff("sin");
    demo.client("fra").redeem(account, "job", 1);
    demo.client("sin").redeem(account, "job", 1);
    assertThat(eventsOf(account)).as("a cut-off site serves its feed").hasSize(3);
    demo.mend();
    SharedDemo.await("the duplicate is returned", () -> eventsOf(account).size() == 4);

    List<Event> events = eventsOf(account);

    assertThat(events.stream().mapToLong(Event::change).sum()).isEqualTo(8_999);
    assertThat(
            events.stream()
                .filter(each -> each.type() != Event.Type.PURCHASE)
                .map(Event::ref)
                .distinct())
        .hasSize(1);
  }

  @Test
  void aReaderCanStartWithTheLastEventsOrAtTheEnd() throws Exception {
    String account = demo.accountWith(100);
    for (String id : List.of("first", "second", "third")) {
      fra.redeem(account, id, 1);
    }

    var page = (FeedReply.Events) demo.client("fra").events(EventQuery.fromOldest().withLast(2));

    assertThat(page.events()).extracting(Event::id).containsExactly("second", "third");
    assertThat(fra.get("/v1/events?last=0").json().path("events")).isEmpty();
    assertThat(fra.get("/v1/events?last=9999999999").json().at("/events/0/seq").asLong()).isOne();
    assertThat(fra.get("/v1/events?last=1&after=1").outcome()).isEqualTo("400 invalid");
  }

  @Test
  void aReaderThatWaitsIsToldOfAHoldThatTimesOut() {
    String account = demo.accountWith(10);
    EscrowClient client = demo.client("sin");
    long after =
        eventsOf(account).stream()
            .filter(each -> each.site().equals("sin"))
            .mapToLong(Event::seq)
            .max()
            .orElse(0);
    client.hold(account, "slow-job", 4, Duration.ofSeconds(1));

    var page =
        (FeedReply.Events)
            client.events(
                EventQuery.fromOldest()
                    .withAfter(after)
                    .withAccount(account)
                    .withPatience(SharedDemo.PATIENCE));

    assertThat(page.events())
        .extracting(Event::type, Event::id, Event::change)
        .containsExactly(tuple(Event.Type.HOLD_TIMED_OUT, "slow-job", 0L));
  }

  @Test
  void aThresholdCanBeClearedAtAnyNodeAndIsAnEventThatChangesNothing() throws Exception {
    String account = demo.newAccount();
    assertThat(demo.client("fra").setThreshold(account, 5))
        .isEqualTo(new Reply.Yes(5, "fra", false));
    for (int node = 0; node < 3; node++) {
      String request =
          fra.request(
              "PUT",
              "/v1/accounts/" + account + "/threshold",
              "Prefer: wait=20\r\n",
              "{\"units\": 0}");
      assertThat(demo.http("fra", node).sendOnce(request).outcome()).isEqualTo("200");
    }

    assertThat(eventsOf(account))
        .extracting(Event::type, Event::units, Event::change)
        .containsOnly(tuple(Event.Type.THRESHOLD, 5L, 0L), tuple(Event.Type.THRESHOLD, 0L, 0L));
  }

  @Test
  void aBadQueryOrAMissingTokenIsRefused() throws Exception {
    for (String query :
        List.of(
            "events?limit=0",
            "events?limit=10001",
            "events?after=-1",
            "events?after=x",
            "events?after=1&after=2",
            "events?after=999999999999",
            "events?account=a/b",
            "events?account=",
            "events?since=1",
            "accounts?from=x")) {
      assertThat(fra.get("/v1/" + query).outcome()).as(query).isEqualTo("400 invalid");
    }
    assertThat(new Http(fra.node(), "").get("/v1/events").status()).isEqualTo(401);
    assertThat(new Http(fra.node(), "").get("/v1/accounts").status()).isEqualTo(401);
    assertThat(fra.post("/v1/events", "id", "{}").status()).isEqualTo(405);
  }

  @Test
  void theCommandLineListsAccountsAndEvents() throws Exception {
    String account = demo.accountWith(100);
    fra.redeem(account, "job-1", 7);

    Run accounts = Run.escrow("accounts", "--dir", demo.folder);
    Run events =
        Run.escrow("events", "--dir", demo.folder, "--site", "fra", "--account", account, "--json");

    assertThat(accounts.out().lines()).containsOnlyOnce(account);
    assertThat(events.out().lines().toList().getLast()).contains("\"id\":\"job-1\"", "\"units\":7");
    assertThat(List.of(accounts.exit(), events.exit())).containsOnly(0);
  }
}
