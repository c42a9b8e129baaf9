package dev.escrow.server;

import static dev.escrow.server.Clusters.await;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Call;
import dev.escrow.server.RawHttp.Response;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Role;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpBatchTest {
  private static final String BATCH = "/v1/batch";

  @AutoClose private final TestServer server;
  @AutoClose private final RawHttp http;

  HttpBatchTest(@TempDir Path folder) throws Exception {
    server = TestServer.plain(folder);
    http = server.http();
  }

  private static String bodyOf(List<String> calls) {
    return ("{'calls': [" + String.join(",", calls) + "]}").replace('\'', '"');
  }

  private static String redeem(String account, int units) {
    return "{'op':'redeem','account':'%s','id':'job-%d','units':%2$d}".formatted(account, units);
  }

  private String head(String headers, int bodyBytes) {
    return http.start("POST", BATCH) + headers + "Content-Length: " + bodyBytes + "\r\n\r\n";
  }

  private String posting(List<String> calls) {
    return head("", bodyOf(calls).length()) + bodyOf(calls);
  }

  private static List<JsonNode> resultsOf(Response response) {
    assertThat(response.status()).as(response.body()).isEqualTo(200);
    return response.json().required("results").valueStream().toList();
  }

  private List<JsonNode> results(String... calls) {
    return resultsOf(http.ask(posting(List.of(calls))));
  }

  private static String outcome(JsonNode result) {
    return result.path("code").asText("yes");
  }

  @Test
  void eachOpMakesItsCall() {
    String ops =
        """
        {'op':'purchase','account':'a','id':'p','units':9,'expires_at':'2030-01-01T00:00:00Z'}
        {'op':'redeem','account':'a','id':'r','units':3,'retry':true}
        {'op':'lookup','account':'a','id':'r'}
        {'op':'cancel','account':'a','id':'r'}
        {'op':'hold','account':'a','id':'h','units':5}
        {'timeout_s':60,'units':5,'id':'h','account':'a','op':'hold','site':null}
        {'op':'capture','account':'a','id':'h','site':'iad','units':4}
        {'op':'release','account':'a','id':'h','site':'iad'}
        {'op':'extend','account':'a','id':'h','site':'iad','timeout_s':7}
        {'op':'get_hold','account':'a','id':'h','site':'iad'}
        {'op':'refund','account':'a','id':'r','units':2}
        {'op':'withdraw','account':'a','id':'w','units':1}
        {'op':'lookup_withdrawal','account':'a','id':'w'}
        {'op':'lookup_purchase','account':'a','id':'p'}
        {'op':'freeze','account':'a'}
        {'op':'unfreeze','account':'a'}
        {'op':'set_threshold','account':'a','units':0}
        {'op':'balance','account':'a'}
        {'op':'local_balance','account':'a'}
        """;

    assertThat(results(ops.split("\n"))).map(HttpBatchTest::outcome).containsOnly("yes");
    assertThat(server.node.calls())
        .containsExactly(
            Call.purchase("a", "p", 9).expiringAt(Instant.parse("2030-01-01T00:00:00Z")),
            Call.redeem("a", "r", 3).asRetry(),
            Call.lookup("a", "r"),
            Call.cancel("a", "r"),
            Call.hold("a", "h", 5, 3_600),
            Call.hold("a", "h", 5, 60),
            Call.capture("a", "iad", "h", 4),
            Call.release("a", "iad", "h"),
            Call.extend("a", "iad", "h", 7),
            Call.getHold("a", "iad", "h"),
            Call.refund("a", "r", 2),
            Call.withdraw("a", "w", 1),
            Call.lookupWithdrawal("a", "w"),
            Call.lookupPurchase("a", "p"),
            Call.freeze("a"),
            Call.unfreeze("a"),
            Call.setThreshold("a", 0),
            Call.balance("a"),
            Call.localBalance("a"));
  }

  @Test
  void aResultIsTheBodyThatItsCallWouldGetAlone() {
    String units = "{\"units\": 3}";

    assertThat(
            results(
                redeem("acme", 3),
                redeem("insufficient", 3),
                "{'op':'purchase','account':'acme','id':'p','units':3}",
                "{'op':'lookup','account':'not_found','id':'job'}",
                "{'op':'capture','account':'closed','id':'h','site':'iad','units':3}",
                "{'op':'balance','account':'acme'}"))
        .containsExactly(
            http.post("/v1/accounts/acme/redemptions", "job", units).json(),
            http.post("/v1/accounts/insufficient/redemptions", "job", units).json(),
            http.post("/v1/accounts/acme/purchases", "p", units).json(),
            http.get("/v1/accounts/not_found/redemptions/job").json(),
            http.post("/v1/accounts/closed/holds/iad/h/capture", "h", units).json(),
            http.get("/v1/accounts/acme").json());
  }

  @Test
  void aMistakeConcernsOnlyItsOwnCall() {
    String mistakes =
        """
        3
        null
        [{'op':'redeem','account':'acme','id':'inner','units':1}]
        {}
        {'op':'steal','account':'acme'}
        {'op':'withdraw_held','account':'acme','id':'j','site':'iad','units':1}
        {'op':'redeem','account':'acme','id':'j'}
        {'op':'redeem','account':'acme','id':7,'units':1}
        {'op':'redeem','account':null,'id':'j','units':1}
        {'op':'redeem','account':'acme','id':'j','units':1.5}
        {'op':'redeem','account':'acme','id':'j','units':{'a':[1,{'b':2}]},'retry':true}
        {'op':'redeem','account':'acme','id':'j','units':1,'units':2}
        {'op':'redeem','account':'acme','id':'j','units':1,'timeout_s':5}
        {'op':'redeem','account':'acme','id':'j','units':1,'retry':'yes'}
        {'dry_run':{'calls':[]},'op':'redeem','account':'acme','id':'j','units':1}
        """;

    for (String mistake : mistakes.lines().toList()) {
      server.node.seen.clear();

      assertThat(results(redeem("acme", 1), mistake, redeem("acme", 2)))
          .as(mistake)
          .map(HttpBatchTest::outcome)
          .containsExactly("yes", "invalid", "yes");
      assertThat(server.node.calls()).map(Call::id).containsExactly("job-1", "job-2");
    }
  }

  @Test
  void noCallOfABodyThatCannotBeReadCounts() {
    String good = bodyOf(List.of(redeem("acme", 1)));

    for (String body :
        List.of("", "[]", "{\"calls\": 3}", good.replace("]}", ","), good + good, good + "]")) {
      assertThat(http.post(BATCH, "none", body).outcome()).as(body).isEqualTo("400 invalid");
    }
    assertThat(http.post(BATCH + "?dry_run", "none", good).outcome()).isEqualTo("400 invalid");
    assertThat(http.get(BATCH).status()).isEqualTo(405);
    assertThat(results()).isEmpty();
    assertThat(server.node.seen).isEmpty();
  }

  @Test
  void eachCallIsAuthorisedByItself() {
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    http.token =
        server.keyring.issue(new Access.Granted(Set.of(Role.REDEEM), Set.of("acme"), tomorrow));

    assertThat(
            results(
                redeem("globex", 1),
                redeem("acme", 2),
                "{'op':'purchase','account':'acme','id':'p','units':3}"))
        .map(HttpBatchTest::outcome)
        .containsExactly("forbidden", "yes", "forbidden");
    assertThat(server.node.calls()).containsExactly(Call.redeem("acme", "job-2", 2));
  }

  @Test
  void resultsKeepTheirOrderHoweverTheCallsAreAnswered() {
    List<String> calls =
        IntStream.rangeClosed(1, 10_000)
            .mapToObj(i -> redeem(i % 2 == 0 ? "held" : "a", i))
            .toList();

    http.send(posting(calls) + posting(List.of(redeem("acme", 7))));
    await("the calls", () -> server.node.seen.size() >= calls.size());
    assertThat(server.node.seen).as("read while a full batch is open").hasSize(calls.size());
    server.node.release();

    assertThat(resultsOf(http.read()))
        .map(result -> result.required("units").asInt())
        .isEqualTo(IntStream.rangeClosed(1, 10_000).boxed().toList());
    assertThat(resultsOf(http.read())).map(HttpBatchTest::outcome).containsExactly("yes");
  }

  @Test
  void yesesThatComeAsOneBatchAreToldAndCountedEachByItself() {
    http.send(posting(List.of(redeem("held", 2), redeem("acme", 30), redeem("held", 400))));
    await("the calls", () -> server.node.seen.size() == 3);

    server.node.releaseAsOneBatch();

    assertThat(resultsOf(http.read()))
        .map(result -> result.required("units").asInt())
        .containsExactly(2, 30, 400);
    assertThat(http.get("/metrics").body().lines())
        .contains("escrow_requests_total{kind=\"redeem\",result=\"ok\"} 3.0")
        .anyMatch(line -> line.matches("escrow_spent_units_total 432.0"))
        .anyMatch(line -> line.matches("escrow_open_\\w+ 0.0"));
  }

  @Test
  void tooManyCallsAreRefusedWhole() {
    assertThat(http.ask(posting(nCopies(10_001, redeem("acme", 1)))).outcome())
        .isEqualTo("413 too_large");
    assertThat(server.node.seen).isEmpty();
  }

  @Test
  void aSmallBodyOfScrapsGetsASmallAnswer() {
    assertThat(http.ask(posting(nCopies(10_000, "{}"))).outcome()).isEqualTo("413 too_large");
    assertThat(resultsOf(http.ask(posting(nCopies(100, "0"))))).hasSize(100);
    assertThat(resultsOf(http.ask(posting(nCopies(10_000, "{'op':'redeem','account':''}")))))
        .hasSize(10_000);
  }

  @Test
  void tooLargeABodyIsRefusedBeforeItIsSent() {
    assertThat(http.ask(head("", (2 << 20) + 1)).outcome()).isEqualTo("413 too_large");
  }

  @Test
  void aStrangerIsToldSoBeforeItSendsALargeBody() {
    http.token = "";

    assertThat(http.ask(head("", 5_000)).outcome()).isEqualTo("401 unauthenticated");
  }

  @Test
  void everyCallWaitsIfTheBatchPrefersThat() {
    String body = bodyOf(List.of(redeem("acme", 1), redeem("acme", 2)));

    assertThat(resultsOf(http.ask(head("Prefer: wait=10\r\n", body.length()) + body))).hasSize(2);
    assertThat(server.node.seen)
        .hasSize(2)
        .allMatch(seen -> seen.call().awaitsDecision() && seen.timeLeftNanos() > 5e9);
  }

  /** The end of a large body may lie at its caller until after that has given up. */
  @Test
  void aBatchIsAsOldAsItsHead() throws Exception {
    String body = bodyOf(List.of(redeem("acme", 1)));

    assertThat(http.ask(head("Expect: 100-continue\r\n", body.length())).status()).isEqualTo(100);
    long headTakenNanos = System.nanoTime();
    Thread.sleep(200);
    assertThat(resultsOf(http.ask(body))).hasSize(1);

    assertThat(server.node.seen.remove().earliestNanos() - headTakenNanos).isNegative();
  }
}
