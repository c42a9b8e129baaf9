package dev.escrow.server;

import static dev.escrow.server.Clusters.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.server.RawHttp.Response;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests as proxies, JSON writers and HTTP libraries send them, held against the RFCs. */
class HttpSemanticsTest {
  private static final String ACME = "/v1/accounts/acme";
  private static final String REDEMPTIONS = ACME + "/redemptions";
  private static final String ONE_UNIT = "{\"units\":1}";

  @AutoClose private final TestServer server;
  @AutoClose private final RawHttp http;

  HttpSemanticsTest(@TempDir Path folder) throws Exception {
    server = TestServer.plain(folder);
    http = server.http();
  }

  @Test
  void anIdInAHeaderIsLookedUpExactlyAsItWasCharged() {
    List<String> ids = List.of("s3://bucket/job", "/lead", "a/../b", "..", "job?1#2", "%41+");
    for (String id : ids) {
      assertThat(ask("GET", REDEMPTIONS, "Idempotency-Key: " + id).status()).isEqualTo(200);
    }
    assertThat(ask("PUT", ACME + "/blocked-purchases", "Idempotency-Key: \"a//b\"").status())
        .isEqualTo(200);

    assertThat(server.node.calls())
        .isEqualTo(ids.stream().map(id -> Call.lookup("acme", id)).toList());
    assertThat(server.node.ordered).containsExactly("block a//b");
  }

  @Test
  void aPathThatAProxyMayHaveAlteredIsInvalidAndNever404() {
    for (String rest :
        List.of(
            "/redemptions/s3:/bucket/job",
            "/redemptions/job/",
            "/redemptions//job",
            "/redemptions/",
            "/redemptions",
            "/redemptions/job#1",
            "/redemptions/job?",
            "/",
            "/job",
            "/blocked-purchases/a/b")) {
      assertThat(http.get(ACME + rest).outcome()).as(rest).isEqualTo("400 invalid");
    }
    assertThat(server.node.ordered).isEmpty();
  }

  @Test
  void aLookupThatFindsNothingSaysHowFarBackThatHolds() throws Exception {
    Response response = http.get("/v1/accounts/not_found/redemptions/job");
    Reply streamed = new TestStream(server.grpc(server.admin)).ask(Call.lookup("not_found", "job"));

    assertThat(response.outcome()).isEqualTo("404 not_found");
    assertThat(response.json().path("within_s").asLong()).isEqualTo(86_400);
    assertThat(((Reply.Problem) streamed).detail()).contains("in the last 86400 seconds");
  }

  @Test
  void aWriteWithAQueryIsRefusedAndChargesNothing() {
    for (String path : List.of(REDEMPTIONS, ACME + "/purchases")) {
      assertThat(http.post(path + "?dry_run=true", "job", ONE_UNIT).outcome())
          .isEqualTo("400 invalid");
    }
    assertThat(http.put(ACME + "/credit?dry_run=true", ONE_UNIT).status()).isEqualTo(400);
    assertThat(ask("PUT", ACME + "/blocked-purchases?dry_run", "Idempotency-Key: a").status())
        .isEqualTo(400);
    assertThat(server.node.seen).isEmpty();
    assertThat(server.node.ordered).isEmpty();
  }

  @Test
  void aQuotedKeyWithParametersIsRefusedButItsStoredIdCanStillBeSent() {
    for (String key : List.of("\"job\";v=1", "\"job\";v=\"1\"", "\"job\";v", "\"job\",b")) {
      assertThat(http.post(REDEMPTIONS, key, ONE_UNIT).outcome()).as(key).isEqualTo("400 invalid");
    }
    http.post(REDEMPTIONS, "\"\\\"job\\\";v=1\"", ONE_UNIT);
    http.post(REDEMPTIONS, "job;v=1", ONE_UNIT);

    assertThat(server.node.calls()).extracting(Call::id).containsExactly("\"job\";v=1", "job;v=1");
  }

  @Test
  void aWholeNumberIsTakenHoweverItIsWritten() {
    for (String units : List.of("3.0", "3e0", "1e3", "1.5E+1", "30e-1", "9007199254740991.00")) {
      http.post(REDEMPTIONS, "job", "{\"units\": " + units + "}");
    }
    assertThat(server.node.calls())
        .extracting(Call::units)
        .containsExactly(3L, 3L, 1000L, 15L, 3L, Call.MAX_UNITS);
  }

  @Test
  void aBodysErrorNamesItsMistake() {
    Map.of(
            "", "is empty",
            "units=3", "not valid JSON",
            "[3]", "not a JSON object",
            "{}", "lacks units",
            "{\"units\": \"3\"}", "is a string",
            "{\"units\": 3, \"job\": \"x\"}", "unknown member 'job'",
            "{\"units\": 3, \"units\": 3}", "twice",
            "{\"units\": 3.0000000000000000001}", "fraction",
            "{\"units\": 1e999999999}", "from 1 to",
            "{\"units\": 3} 4", "goes on after")
        .forEach(
            (body, mistake) ->
                assertThat(http.post(REDEMPTIONS, "job", body).json().path("detail").asText())
                    .as(body)
                    .contains(mistake));
    assertThat(server.node.seen).isEmpty();
  }

  @Test
  void anAccountMayBeAnEmailAddressOrAnIdentityProvidersSubject() {
    List<String> accounts =
        List.of(
            "jo@example.com", "jo+ci@example.com", "o'neil@example.com", "org:123", "auth0|5f7c");
    for (String account : accounts) {
      for (String written : List.of(account, URLEncoder.encode(account, UTF_8))) {
        assertThat(http.post("/v1/accounts/" + written + "/purchases", "a", ONE_UNIT).status())
            .isEqualTo(200);
        assertThat(server.node.seen.remove().call().account()).isEqualTo(account);
      }
    }
  }

  @Test
  void anAccountThatIsADotSegmentCanBeSpentButNotOpened() {
    assertThat(http.post("/v1/accounts/../purchases", "a", ONE_UNIT).status()).isEqualTo(400);
    assertThat(http.post("/v1/accounts/../redemptions", "a", ONE_UNIT).status()).isEqualTo(200);
  }

  @Test
  void eachKindOfProblemHasItsOwnType() {
    Stream<Response> ofCodes =
        Arrays.stream(Code.values()).map(code -> http.get("/v1/accounts/" + code.text()));
    assertThat(Stream.concat(ofCodes, Stream.of(http.get("/nowhere"), http.put("/livez", ""))))
        .map(response -> response.json().path("type").asText())
        .doesNotHaveDuplicates()
        .contains("urn:escrow:problem:cut_off", "urn:escrow:problem:unavailable");
  }

  @Test
  void everyResponseHasADate() {
    for (String path : List.of(ACME, "/nowhere", "/livez", "/console")) {
      String date = http.get(path).headers().get("date");
      assertThat(date).matches("\\w{3}, \\d\\d \\w{3} \\d{4} \\d\\d:\\d\\d:\\d\\d GMT");
      assertThat(DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
          .isBetween(Instant.now().minusSeconds(60), Instant.now());
    }
  }

  @Test
  void aHeaderThatChangesAWritesMeaningStopsIt() {
    Map.of(
            "If-Match: \"v1\"", 412,
            "If-None-Match: *", 412,
            "Content-Encoding: gzip", 415,
            "Content-Range: bytes 0-10/20", 400,
            "Host: another", 400,
            "Authorization: Bearer another", 400)
        .forEach(
            (header, status) ->
                assertThat(redeemWith(header).status()).as(header).isEqualTo(status));
    assertThat(server.node.seen).isEmpty();
  }

  @Test
  void aHeaderThatChangesNothingIsIgnored() {
    for (String header :
        List.of(
            "If-Match: *",
            "If-None-Match: \"v1\"",
            "Content-Encoding: identity",
            "Range: bytes=0-1",
            "Accept: text/html",
            "Content-Type: application/x-www-form-urlencoded",
            "Upgrade: h2c")) {
      assertThat(redeemWith(header).status()).as(header).isEqualTo(200);
    }
  }

  @Test
  void aMessageWhoseLengthIsInDoubtEndsItsConnectionUnserved() throws Exception {
    for (String framing :
        List.of(
            "Transfer-Encoding: chunked\r\nContent-Length: 21",
            "Transfer-Encoding: gzip, chunked",
            "Transfer-Encoding: gzip",
            "Content-Length: 21\r\nContent-Length: 22",
            "Content-Length: +21",
            "Content-Length : 21")) {
      try (RawHttp caller = server.http()) {
        caller.send(
            caller.start("POST", REDEMPTIONS)
                + "Idempotency-Key: a\r\n"
                + framing
                + "\r\n\r\nb\r\n"
                + ONE_UNIT
                + "\r\n0\r\n\r\n");
        assertThat(caller.read().outcome()).as(framing).isEqualTo("400 invalid");
        assertThat(caller.rest()).as(framing).isEmpty();
      }
    }
    assertThat(server.node.seen).isEmpty();
  }

  @Test
  void aCallerThatSendsAllOfALargeBodyStillReadsItsRefusal() {
    assertThat(http.post(REDEMPTIONS, "job", " ".repeat(8 << 20)).outcome())
        .isEqualTo("413 too_large");
  }

  @Test
  void aRequestWithoutAHostIsServed() {
    assertThat(http.ask(http.getting(ACME).replace("Host: escrow\r\n", "")).status())
        .isEqualTo(200);
  }

  @Test
  void anEscapedLetterInAPathMeansThatLetter() {
    assertThat(http.get("/v1/%61ccounts/%61cme/re%64emptions/job").status()).isEqualTo(200);
  }

  @Test
  void aChallengeSaysWhetherATokenWasRefused() {
    http.token = "";
    assertThat(http.get(ACME).headers())
        .containsEntry("www-authenticate", "Bearer realm=\"escrow\"");
    http.token = "wrong";
    assertThat(http.get(ACME).headers().get("www-authenticate"))
        .endsWith("error=\"invalid_token\"");
  }

  @Test
  void aCallThatRequiresReadinessIsLeftAloneByAnUnreadyNode() {
    assertThat(redeemWith("Escrow-Require-Ready: true").status()).isEqualTo(200);
    server.node.leader = -1;
    server.node.ready = false;
    await("it says why", () -> http.get("/readyz").body().contains("knows of no leader"));

    assertThat(redeemWith("Escrow-Require-Ready: true").outcome()).isEqualTo("502 unavailable");
    assertThat(server.node.seen).hasSize(1);
  }

  @Test
  void aWaitingNodeWithDataIsConfirmedOnlyWithTheTimeOfItsNewestEntry() {
    String path = "/v1/sites/iad/nodes/iad-0";
    server.node.leader = -1;
    server.node.ready = false;
    server.node.newestEntry = Instant.parse("2027-01-02T03:04:05Z");
    await(
        "it shows the time",
        () ->
            http.get("/v1/status").json().has("newest_entry")
                && http.get("/readyz").status() == 503);

    assertThat(http.put(path, "").body()).contains("400", "2027-01-02T03:04:05Z");
    assertThat(http.put(path, "{\"newest_entry\": \"2027-01-02T03:04:04Z\"}").status())
        .isEqualTo(400);
    assertThat(server.node.ordered).isEmpty();
    assertThat(http.put(path, "{\"newest_entry\": \"2027-01-02T03:04:05Z\"}").status())
        .isEqualTo(200);
  }

  private Response ask(String method, String path, String header) {
    return http.ask(http.start(method, path) + header + "\r\n\r\n");
  }

  private Response redeemWith(String header) {
    return http.post(REDEMPTIONS, "job\r\n" + header, ONE_UNIT);
  }
}
