package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.bench.demo.Demo;
import dev.escrow.client.EscrowClient;
import dev.escrow.client.FeedFollower;
import dev.escrow.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A divided cluster on real processes. The last two nodes of iad each run only one part. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init") // They are set before all tests.
class PartsIT {
  private static final int PARTS = 2;
  private static final long BOUGHT = 1_000_000;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private static final int IAD_NODES = 12;

  private Path dir;
  private Demo demo;
  private LocalCluster cluster;
  private EscrowClient iad;
  private EscrowClient fra;
  private volatile boolean loading;

  @BeforeAll
  void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    dir = folder;
    int[][] rttMillis = {{0, 20}, {20, 0}};
    demo =
        new Demo(
            dir,
            new Layout(List.of("iad", "fra"), List.of(IAD_NODES, 3), rttMillis).withParts(PARTS));
    cluster = demo.cluster();
    iad = clientOf(0);
    fra = clientOf(1);
  }

  @AfterAll
  void stop() throws IOException {
    loading = false;
    iad.close();
    fra.close();
    demo.close();
  }

  @Test
  void anyNodeTakesAnyCall() throws Exception {
    List<String> accounts = open("any", 6);
    assertThat(status(cluster.nodes("iad").get(1)).path("runs")).hasSize(1);

    for (NodeProcess node : cluster.nodes("iad")) {
      for (String account : accounts) {
        assertThat(http(node).redeem(account, node.endpoint().name(), 2).outcome())
            .isEqualTo("200");
        assertThat(http(node).redeem(account, "iad-0", 2).json().path("replayed").asBoolean())
            .isTrue();
        assertThat(http(node).redeem(account, "all-" + node.endpoint().name(), BOUGHT).outcome())
            .isEqualTo("402 insufficient");
      }
    }

    accounts.forEach(account -> assertThat(remaining(account)).isEqualTo(BOUGHT - 2 * IAD_NODES));
    List<String> jobs = cluster.nodes("iad").stream().map(node -> node.endpoint().name()).toList();
    NodeProcess far = cluster.nodes("fra").getFirst();
    for (NodeProcess node : cluster.nodes("iad")) {
      SharedDemo.await("it has news of every part", () -> status(node).path("unheard").isEmpty());
      assertThat(http(node).get("/v1/losses").outcome()).isEqualTo("200");
      for (String account : accounts) {
        // The purchase is in the feed of the account's steward, which may be either site.
        assertThat(idsInFeed(node, account)).filteredOn(id -> !id.equals("order")).isEqualTo(jobs);
        assertThat(idsInFeed(node, account).size() + idsInFeed(far, account).size())
            .isEqualTo(1 + IAD_NODES);
      }
    }
  }

  @Test
  void theRawFeedAsksForAPartAndTheCommandsDoNot() throws Exception {
    List<String> accounts = open("feed", 12);
    for (String account : accounts) {
      assertThat(fra.redeem(account, "job", 3)).isInstanceOf(Reply.Yes.class);
    }
    Http node = http(cluster.nodes("fra").getFirst());

    assertThat(node.get("/v1/events").outcome()).isEqualTo("400 invalid");
    assertThat(node.get("/v1/events?part=" + PARTS).outcome()).isEqualTo("400 invalid");
    assertThat(fra.events(EventQuery.fromOldest()))
        .extracting("problem.code")
        .isEqualTo(Code.INVALID);
    for (String account : accounts) {
      int part = Parts.of(account, PARTS);
      String query = "/v1/events?limit=10000&account=" + account + "&last=50&part=";
      assertThat(node.get(query + part).json().path("events")).isNotEmpty();
      assertThat(node.get(query + (1 - part)).json().path("events")).isEmpty();
    }

    Run events = escrow("events", "--site=fra", "--last=6");
    assertThat(events.out().lines()).hasSize(6).allMatch(line -> line.endsWith("-3  job"));
    String cursor = events.err().strip().replaceFirst(".* ", "");
    assertThat(fra.redeem(accounts.getFirst(), "later", 1)).isInstanceOf(Reply.Yes.class);
    assertThat(escrow("events", "--site=fra", "--after=" + cursor).out().lines())
        .singleElement()
        .matches(line -> line.endsWith("-1  later"));
    assertThat(idsThatPythonFollows()).filteredOn("job"::equals).hasSameSizeAs(accounts);
    assertThat(escrow("accounts").out().lines()).containsAll(accounts);
    assertThat(escrow("status").out()).contains("leads part 0", "leads part 1");
    escrow("export", dir.resolve("balances.jsonl").toString());
    assertThat(Files.readString(dir.resolve("balances.jsonl"))).contains(accounts);
    assertThat(escrow("upgrade").out()).contains("Every site follows version");
  }

  @Test
  void everyYesCountsOnceThroughTheLossOfEachPrimaryTheSequencerAndAWholeSite() throws Exception {
    List<String> accounts = open("load", 40);
    var rounds = new AtomicLong();
    loading = true;
    var load = CompletableFuture.runAsync(() -> redeemAtBothSites(accounts, rounds));

    for (String role : List.of("/primaries/0", "/primaries/1", "/leader")) {
      NodeProcess victim = holderOf(role);
      victim.kill();
      awaitMore(rounds, load);
      victim.restart();
      cluster.awaitReady();
    }
    NodeProcess emptied = holderOf("/primaries/0");
    emptied.emptyDisk();
    emptied.restart();
    cluster.awaitReady();
    holderOf("/primaries/1").stop();
    awaitMore(rounds, load);
    cluster.nodes("iad").forEach(NodeProcess::kill);
    cluster.nodes("iad").forEach(NodeProcess::restart);
    cluster.awaitReady();
    cluster.awaitLinks();
    awaitMore(rounds, load);
    loading = false;
    load.join();

    Map<String, Long> sums = new HashMap<>();
    Stream.of(iad, fra)
        .flatMap(PartsIT::allEvents)
        .forEach(event -> sums.merge(event.account(), event.change(), Long::sum));
    for (String account : accounts) {
      assertThat(remaining(account))
          .isEqualTo(BOUGHT - 3 * rounds.get())
          .isEqualTo(sums.get(account));
    }
    escrow(Stream.concat(Stream.of("audit"), accounts.stream()).toArray(String[]::new));
    assertThat(cluster.nodes()).allMatch(node -> node.crashes() == 0);
  }

  /** Each round takes three units from every account, and repeats an ID of the round before. */
  private void redeemAtBothSites(List<String> accounts, AtomicLong rounds) {
    for (; loading; rounds.incrementAndGet()) {
      List<CompletableFuture<Reply>> replies = new ArrayList<>();
      for (String account : accounts) {
        replies.add(iad.callAsync(Call.redeem(account, "job-" + rounds, 2)));
        replies.add(fra.callAsync(Call.redeem(account, fra.newId(), 1)));
        if (rounds.get() > 0) {
          replies.add(iad.callAsync(Call.redeem(account, "job-" + (rounds.get() - 1), 2)));
        }
      }
      assertThat(replies).map(CompletableFuture::join).allMatch(Reply.Yes.class::isInstance);
    }
  }

  private static void awaitMore(AtomicLong rounds, CompletableFuture<?> load) throws Exception {
    long wanted = rounds.get() + 5;
    SharedDemo.await("the load goes on", () -> rounds.get() >= wanted || load.isDone());
    assertThat(load).isNotDone();
  }

  /** A page of one account's events may be empty, and say that there are more. */
  private List<String> idsInFeed(NodeProcess node, String account) throws Exception {
    String query =
        "/v1/events?limit=10000&account=" + account + "&part=" + Parts.of(account, PARTS);
    List<String> ids = new ArrayList<>();
    JsonNode page = null;
    do {
      var response =
          http(node).get(query + "&after=" + (page == null ? 0 : page.path("next").asLong()));
      page = response.json();
      assertThat(response.outcome()).as(page.toString()).isEqualTo("200");
      page.path("events").forEach(event -> ids.add(event.path("id").asText()));
    } while (page.path("more").asBoolean());
    return ids;
  }

  private List<String> idsThatPythonFollows() throws Exception {
    String script =
        """
        import sys
        from escrow_client import Client
        with Client({"fra": [sys.argv[1]]}, token=sys.argv[2], timeout_s=60) as escrow:
            after, more = None, True
            while more:
                page = escrow.events("fra", after, limit=5 if after is None else 10000)
                print(*(event.id for event in page.events), sep="\\n")
                after, more = page.next, page.more
        """;
    String node = cluster.nodes("fra").getFirst().endpoint().http().toString();
    var python =
        new ProcessBuilder("python3", "-B", "-c", script, node, cluster.credentials().token());
    Run run = Run.of(python.directory(Run.HOME.resolve("clients/python").toFile()));
    assertThat(run.exit()).as(run.err()).isZero();
    return run.out().lines().toList();
  }

  private NodeProcess holderOf(String role) throws Exception {
    int[] number = {-1};
    SharedDemo.await(
        "iad has " + role,
        () -> (number[0] = status(cluster.nodes("iad").getFirst()).at(role).asInt()) >= 0);
    return cluster.nodes("iad").get(number[0]);
  }

  private static Stream<Event> allEvents(EscrowClient site) {
    var follower = new FeedFollower(site, EventQuery.fromOldest().withAfter(0));
    List<Event> events = new ArrayList<>();
    FeedReply.Events page;
    do {
      page = (FeedReply.Events) follower.next();
      events.addAll(page.events());
    } while (page.more());
    return events.stream();
  }

  private List<String> open(String prefix, int count) {
    List<String> accounts = IntStream.range(0, count).mapToObj(n -> prefix + "-" + n).toList();
    assertThat(accounts).map(account -> Parts.of(account, PARTS)).contains(0, 1);
    for (String account : accounts) {
      assertThat(iad.purchase(account, "order", BOUGHT)).isInstanceOf(Reply.Yes.class);
    }
    return accounts;
  }

  private long remaining(String account) {
    long limitNanos = System.nanoTime() + PATIENCE.toNanos();
    Reply reply = fra.balance(account);
    while (reply instanceof Reply.PartialBalance && System.nanoTime() - limitNanos < 0) {
      reply = fra.balance(account);
    }
    return ((Reply.Balance) reply).remaining();
  }

  private EscrowClient clientOf(int site) {
    return cluster
        .credentials()
        .clientOf(cluster.file().sites().get(site))
        .timeout(PATIENCE)
        .build();
  }

  private Http http(NodeProcess node) {
    return new Http(node.endpoint().http(), cluster.credentials().token());
  }

  private JsonNode status(NodeProcess node) throws Exception {
    return http(node).get("/v1/status").json();
  }

  private Run escrow(String... words) throws Exception {
    Run run = Run.escrow(Stream.concat(Stream.of(words), Stream.of("--dir=" + dir)).toArray());
    assertThat(run.exit()).as(run.out() + run.err()).isEqualTo(Exit.YES);
    return run;
  }
}
