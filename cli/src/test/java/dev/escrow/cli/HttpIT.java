package dev.escrow.cli;

import static dev.escrow.cli.Http.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.bench.demo.Order;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The contract's HTTP tables, row by row. {@link NodeIT} has 401, 403 and 429. */
@ExtendWith(SharedDemo.Provider.class)
class HttpIT {
  private final SharedDemo demo;
  private final Http iad;
  private final Http fra;
  private final Http sin;

  HttpIT(SharedDemo demo) {
    this.demo = demo;
    iad = demo.http("iad", 0);
    fra = demo.http("fra", 1);
    sin = demo.http("sin", 2);
  }

  @Test
  void aPurchaseOpensTheAccountAndCountsOnceWhereverItIsRetried() throws Exception {
    String account = demo.newAccount();
    assertThat(fra.buy(account, "order-1", 100).json())
        .isEqualTo(json("{'units': 100, 'replayed': false}"));
    assertThat(sin.buy(account, "order-1", 100).json())
        .isEqualTo(json("{'units': 100, 'replayed': true}"));
    assertThat(iad.buy(account, "order-1", 99).outcome()).isEqualTo("422 id_reused");
    assertThat(demo.balance(account).purchased()).isEqualTo(100);
  }

  @Test
  void everyNodeOfASiteRedeemsAndReplays() throws Exception {
    String account = demo.accountWith(100);
    for (int node = 0; node < 3; node++) {
      assertThat(demo.http("fra", node).redeem(account, "job-" + node, 3).json())
          .isEqualTo(json("{'units': 3, 'site': 'fra', 'replayed': false}"));
      assertThat(demo.http("fra", node).redeem(account, "job-0", 3).json())
          .isEqualTo(json("{'units': 3, 'site': 'fra', 'replayed': true}"));
    }
    assertThat(fra.redeem(account, "job-0", 4).outcome()).isEqualTo("422 id_reused");
    assertThat(demo.balance(account).redeemed()).isEqualTo(9);
  }

  @Test
  void aLookupTellsWhatWasChargedAtAnySite() throws Exception {
    String account = demo.accountWith(100);
    String path = "/v1/accounts/" + account + "/redemptions/";
    fra.redeem(account, "queue/job?1", 3);
    for (Http site : List.of(fra, sin)) {
      assertThat(site.get(path + "queue%2Fjob%3F1").json())
          .isEqualTo(json("{'units': 3, 'site': 'fra', 'replayed': true}"));
      assertThat(site.get(path + "job-2").outcome()).isEqualTo("404 not_found");
    }
  }

  @Test
  void aRedemptionThatFollowsItsOwn404AtOnceIsServedAtAnyNode() throws Exception {
    String account = demo.accountSpreadWith(900);
    int served = 0;
    for (int round = 0; round < 18; round++) {
      String id = MintedId.mint("fra", System.currentTimeMillis(), new SplittableRandom());
      String path = "/v1/accounts/" + account + "/redemptions";
      String site = round < 9 ? "fra" : "iad";
      Http next = demo.http(site, round / 3 % 3);
      String redemption =
          next.request("POST", path, "Idempotency-Key: " + id + "\r\n", "{\"units\": 1}");
      assertThat(demo.http(site, round % 3).get(path + "/" + id).status()).isEqualTo(404);
      served += next.sendOnce(redemption).status() == 200 ? 1 : 0;
    }
    // A door whose thread stalls dates the retry earlier, and may then rightly ask for another.
    assertThat(served).isGreaterThan(12);
  }

  @Test
  void theBalanceAddsUpAndTheLocalViewAgrees() throws Exception {
    String account = demo.accountSpreadWith(900);
    sin.redeem(account, "job-1", 7);

    JsonNode balance = fra.get("/v1/accounts/" + account).json();
    assertThat(balance.path("purchased").asLong()).isEqualTo(900);
    assertThat(balance.path("redeemed").asLong()).isEqualTo(7);
    assertThat(balance.path("remaining").asLong()).isEqualTo(893);
    assertThat(balance.path("complete").asBoolean()).isTrue();
    assertThat(balance.path("held").valueStream().mapToLong(JsonNode::asLong).sum()).isEqualTo(893);
    SharedDemo.await(
        "the views agree",
        () -> {
          JsonNode held = fra.get("/v1/accounts/" + account).json().path("held").path("sin");
          JsonNode local = sin.get("/v1/accounts/" + account + "?view=local").json();
          return local.equals(
              json("{'site': 'sin', 'reserved': 0, 'frozen': false, 'held': " + held + "}"));
        });
  }

  @Test
  void theProbesAndMetricsNeedNoToken() throws Exception {
    var stranger = new Http(iad.node(), "");
    assertThat(stranger.get("/livez").status()).isEqualTo(200);
    assertThat(stranger.get("/readyz").status()).isEqualTo(200);
    assertThat(stranger.get("/metrics").body()).contains("# TYPE escrow_");
  }

  @Test
  void aRefusalIsAProblemDocumentAndIsNotRemembered() throws Exception {
    String account = demo.accountWith(10);
    Http.Response refusal = sin.redeem(account, "job-1", 11);
    assertThat(refusal.outcome()).isEqualTo("402 insufficient");
    assertThat(refusal.header("Content-Type")).isEqualTo("application/problem+json");
    assertThat(refusal.json().path("status").asInt()).isEqualTo(402);
    assertThat(refusal.json().path("detail").asText()).isNotBlank();

    fra.buy(account, "top-up", 1);
    assertThat(sin.redeem(account, "job-1", 11).outcome()).isEqualTo("200");
    assertThat(iad.redeem(demo.newAccount(), "job-1", 1).outcome()).isEqualTo("402 insufficient");
  }

  @Test
  void aMintedIdFromBeforeTheRetentionPeriodHasExpired() throws Exception {
    String account = demo.accountWith(10);
    assertThat(iad.redeem(account, mintedDaysAgo(3), 1).outcome()).isEqualTo("410 expired");
    assertThat(fra.buy(account, mintedDaysAgo(31), 1).outcome()).isEqualTo("410 expired");
    assertUntouched(account, 10);
    assertThat(fra.buy(account, mintedDaysAgo(29), 1).outcome()).isEqualTo("200");
  }

  private static String mintedDaysAgo(int days) {
    long millis = Instant.now().minus(Duration.ofDays(days)).toEpochMilli();
    return MintedId.mint("iad", millis, new SplittableRandom(1));
  }

  @Test
  void aCutOffSiteStaysReadyAndSaysWhatItCannotKnow() throws Exception {
    String account = demo.accountSpreadWith(900);
    demo.cutOff("sin");

    assertThat(sin.get("/readyz").status()).isEqualTo(200);
    assertThat(sin.redeem(account, "small", 1).outcome()).isEqualTo("200");
    assertThat(sin.redeem(account, "large", 899).outcome()).isEqualTo("503 cut_off");
    assertThat(sin.get("/v1/accounts/" + account + "?view=local").outcome()).isEqualTo("200");
    assertThat(iad.get("/v1/accounts/" + account).json().path("complete").toString())
        .isEqualTo("false");
    String lookup = iad.request("GET", "/v1/accounts/" + account + "/redemptions/small", "", "");
    assertThat(iad.sendOnce(lookup).outcome()).isEqualTo("503 unavailable");
  }

  @Test
  void aSiteWithoutAMajorityIsUnavailableAndARetryCountsOnce() throws Exception {
    String account = demo.accountWith(10);
    demo.fault(new Order.Pause("fra", "0"));
    demo.fault(new Order.Pause("fra", "2"));
    String path = "/v1/accounts/" + account + "/redemptions";
    String request = fra.request("POST", path, "Idempotency-Key: job-1\r\n", "{\"units\": 1}");
    assertThat(fra.sendOnce(request).outcome()).isEqualTo("503 unavailable");

    demo.mend();
    assertThat(fra.redeem(account, "job-1", 1).outcome()).isEqualTo("200");
    assertThat(demo.balance(account).redeemed()).isEqualTo(1);
  }

  @Test
  void aBadBodyIsExplainedAndChangesNothing() throws Exception {
    String account = demo.accountWith(10);
    List<String> bodies =
        List.of(
            "",
            "{\"units\": 1",
            "{\"units\": 1} trailing",
            "[1]",
            "{}",
            "{\"units\": null}",
            "{\"units\": \"1\"}",
            "{\"units\": 1, \"units\": 2}",
            "{\"units\": 0}",
            "{\"units\": -1}",
            "{\"units\": 1.5}",
            "{\"units\": 9007199254740992}",
            "{\"units\": 18446744073709551617}");
    for (String kind : List.of("/purchases", "/redemptions")) {
      String path = "/v1/accounts/" + account + kind;
      for (String body : bodies) {
        assertInvalid(iad.post(path, "id-1", body), "units");
      }
      String padded = "{\"units\": 1" + " ".repeat(20_000) + "}";
      assertThat(iad.post(path, "id-1", padded).outcome()).isEqualTo("413 too_large");
    }
    assertUntouched(account, 10);
    assertThat(iad.redeem(account, "id-1", 2).json().path("replayed").toString())
        .isEqualTo("false");
  }

  @Test
  void aBadNameOrTotalIsExplainedAndChangesNothing() throws Exception {
    String account = demo.accountWith(10);
    assertInvalid(iad.buy("a".repeat(65), "id-1", 1), "account");
    assertInvalid(iad.buy("a%20b", "id-1", 1), "account");
    assertInvalid(iad.redeem(account, "", 1), "ID");
    assertInvalid(iad.redeem(account, "two words", 1), "ID");
    assertInvalid(iad.redeem(account, "x".repeat(256), 1), "ID");
    String keyless =
        iad.request("POST", "/v1/accounts/" + account + "/redemptions", "", "{\"units\": 1}");
    assertInvalid(iad.sendOnce(keyless), "Idempotency-Key");
    assertInvalid(iad.sendOnce("not HTTP at all\r\n\r\n"), "HTTP");

    String unknownSite = MintedId.mint("mars", System.currentTimeMillis(), new SplittableRandom(1));
    assertInvalid(iad.redeem(account, unknownSite, 1), "mars");
    assertInvalid(iad.buy(account, "overflowing", Call.MAX_UNITS), "units");
    assertInvalid(fra.buy(account, demo.client("fra").newId(), Long.MAX_VALUE), "units");
    assertUntouched(account, 10);
  }

  private static void assertInvalid(Http.Response response, String mention) throws Exception {
    assertThat(response.outcome()).isEqualTo("400 invalid");
    assertThat(response.json().path("detail").asText()).contains(mention);
  }

  private void assertUntouched(String account, long purchased) {
    assertThat(demo.balance(account))
        .returns(purchased, balance -> balance.purchased())
        .returns(0L, balance -> balance.redeemed());
  }
}
