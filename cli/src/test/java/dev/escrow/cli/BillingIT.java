package dev.escrow.cli;

import static dev.escrow.cli.Http.json;
import static dev.escrow.cli.SharedDemo.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Cancels, refunds, withdrawals and freezes on real processes: over HTTP, through the Java library,
 * and from the command line.
 */
@ExtendWith(SharedDemo.Provider.class)
class BillingIT {
  private final SharedDemo demo;
  private final Http fra;
  private final Http sin;

  BillingIT(SharedDemo demo) {
    this.demo = demo;
    fra = demo.http("fra", 1);
    sin = demo.http("sin", 2);
  }

  private static String path(String account, String rest) {
    return "/v1/accounts/" + account + rest;
  }

  private static String units(long units) {
    return "{\"units\": " + units + "}";
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefundOverHttpCountsOnceWhicheverSitesItIsSentTo(boolean minted) throws Exception {
    String account = demo.accountWith(100);
    String id = minted ? demo.client("fra").newId() : "queue/job-1";
    String refund = path(account, "/redemptions/" + id.replace("/", "%2F") + "/refund");
    assertThat(sin.put(refund, units(4)).outcome()).isEqualTo("404 not_found");
    assertThat(demo.client("fra").redeem(account, id, 100)).isInstanceOf(Reply.Yes.class);

    assertThat(sin.put(refund, units(101)).outcome()).isEqualTo("422 exceeds");
    assertThat(sin.put(refund, units(4)).json())
        .isEqualTo(json("{'units': 4, 'complete': true, 'replayed': false}"));
    for (String site : List.of("iad", "fra", "sin")) {
      assertThat(demo.http(site, 0).put(refund, units(3)).json())
          .isEqualTo(json("{'units': 4, 'complete': true, 'replayed': true}"));
    }

    assertThat(sin.redeem(account, "job-2", 5).outcome()).isEqualTo("402 insufficient");
    assertThat(sin.redeem(account, "job-3", 4).outcome()).isEqualTo("200");
    JsonNode balance = fra.get(path(account, "")).json();
    assertThat(
            Stream.of("purchased", "refunded", "redeemed").map(name -> balance.path(name).asInt()))
        .containsExactly(104, 4, 104);
  }

  @Test
  void aFrozenAccountIsWithdrawnFromOverHttpAndItsPurchaseIsLookedUp() throws Exception {
    String account = demo.accountWith(100);
    fra.buy(account, "job-1", 20);
    assertThat(fra.redeem(account, "job-1", 5).outcome()).isEqualTo("200");

    assertThat(sin.put(path(account, "/freeze"), "").json())
        .isEqualTo(json("{'sites': ['iad', 'fra', 'sin'], 'complete': true}"));

    assertThat(fra.redeem(account, "job-2", 1).outcome()).isEqualTo("409 frozen");
    assertThat(fra.get(path(account, "?view=local")).json().path("frozen").asBoolean()).isTrue();
    assertThat(sin.post(path(account, "/withdrawals"), "job-1", units(30)).json())
        .isEqualTo(json("{'units': 30, 'site': 'sin', 'replayed': false}"));
    assertThat(fra.get(path(account, "/withdrawals/job-1")).json().path("units").asInt())
        .isEqualTo(30);
    assertThat(sin.get(path(account, "/purchases/job-1")).json())
        .isEqualTo(json("{'units': 20, 'replayed': true}"));
    assertThat(sin.get(path(account, "/purchases/job-2")).outcome()).isEqualTo("404 not_found");
    assertThat(fra.get(path(account, "")).json().path("withdrawn").asInt()).isEqualTo(30);
    assertThat(demo.client("iad").unfreeze(account)).isInstanceOf(Reply.Freeze.class);
    assertThat(fra.redeem(account, "job-2", 85).outcome()).isEqualTo("200");
  }

  @Test
  void aBadRefundOrFreezeIsRefusedAndChangesNothing() throws Exception {
    String account = demo.accountWith(100);
    fra.redeem(account, "a/b", 5);
    fra.post(path(account, "/withdrawals"), "out", units(5));

    assertThat(
            Stream.of(
                fra.put(path(account, "/redemptions/a/b/refund"), units(1)),
                fra.put(path(account, "/redemptions/a%2Fb/refund?dry_run=1"), units(1)),
                fra.put(path(account, "/redemptions/a%2Fb/refund"), units(0)),
                fra.put(path(account, "/redemptions/a%2Fb/refund"), ""),
                fra.put(path(account, "/freeze?dry_run=1"), ""),
                fra.put(path(account, "/freeze"), "{\"frozen\": false}")))
        .allMatch(response -> response.status() == 400);
    assertThat(fra.put(path(account, "/redemptions/out/refund"), units(1)).status()).isEqualTo(404);
    assertThat(fra.post(path(account, "/redemptions/a%2Fb/refund"), "x", units(1)).status())
        .isEqualTo(405);

    assertThat(fra.redeem(account, "the-rest", 90).outcome()).isEqualTo("200");
    assertThat(demo.balance(account).remaining()).isZero();
  }

  @Test
  void refundsOfDuplicatesCountOnceThroughACutAndAKilledLeader() throws Exception {
    String account = demo.accountSpreadWith(3_000_000);
    List<String> ids = IntStream.range(0, 300).mapToObj(job -> "job-" + job).toList();
    demo.cutOff("sin");
    for (String site : List.of("sin", "iad", "fra")) {
      assertThat(send(site, ids, id -> Call.redeem(account, id, 10)))
          .allMatch(reply -> reply.join() instanceof Reply.Yes);
    }

    Call alone = Call.refund(account, ids.getFirst(), 10);
    assertThat(demo.client("sin").call(alone, Duration.ofMillis(500)))
        .extracting("code")
        .isEqualTo(Code.UNAVAILABLE);
    var replies = new ArrayList<>(send("iad", ids, id -> Call.refund(account, id, 7)));
    demo.cluster().leader("iad").orElseThrow().kill();
    replies.addAll(send("fra", ids, id -> Call.refund(account, id, 4)));
    assertThat(replies)
        .map(CompletableFuture::join)
        .allMatch(reply -> reply instanceof Reply.Refund refund && !refund.complete());
    demo.mend();

    await("the refunds have crossed", () -> demo.balance(account).refunded() == 300 * 7);
    assertThat(demo.balance(account).remaining()).isEqualTo(3_000_000 - 300 * 3);
  }

  @Test
  void aCancelOverHttpCoversAMintedIdEverywhereAndAnOwnIdAtOneSite() throws Exception {
    String account = demo.accountWith(100);
    String minted = demo.client("fra").newId();
    assertThat(sin.post(path(account, "/redemptions/" + minted + "/cancel"), minted, "").json())
        .isEqualTo(json("{'cancelled': true, 'units': 0, 'site': 'fra'}"));
    assertThat(fra.redeem(account, minted, 5).outcome()).isEqualTo("409 cancelled");
    assertThat(sin.redeem(account, minted, 6).outcome()).isEqualTo("409 cancelled");
    assertThat(sin.get(path(account, "/redemptions/" + minted)).outcome())
        .isEqualTo("404 not_found");

    String cancel = path(account, "/redemptions/queue%2Fjob/cancel");
    assertThat(sin.post(cancel, "another", "").status()).isEqualTo(400);
    assertThat(sin.put(cancel, "").status()).isEqualTo(405);
    assertThat(sin.post(cancel, "queue/job", "").json().path("cancelled").asBoolean()).isTrue();
    assertThat(sin.redeem(account, "queue/job", 5).outcome()).isEqualTo("409 cancelled");
    assertThat(fra.redeem(account, "queue/job", 5).outcome()).isEqualTo("200");
    assertThat(fra.post(cancel, "queue/job", "").json())
        .isEqualTo(json("{'cancelled': false, 'units': 5, 'site': 'fra'}"));

    assertThat(demo.command(Exit.YES, "cancel " + account + " " + minted).out())
        .startsWith("cancelled");
    assertThat(demo.command(Exit.NO, "cancel " + account + " queue/job --site fra").out())
        .startsWith("not cancelled");
    assertThat(demo.balance(account).remaining()).isEqualTo(95);
  }

  @Test
  void cancelsThatRaceTheirRedemptionsThroughAKilledLeaderStateExactlyWhatWasCharged()
      throws Exception {
    String account = demo.accountWith(1_000_000);
    List<String> ids =
        IntStream.range(0, 2_000)
            .mapToObj(job -> job % 2 == 0 ? "job-" + job : demo.client("sin").newId())
            .toList();
    List<CompletableFuture<Reply>> redemptions = new ArrayList<>();
    List<CompletableFuture<Reply>> cancels = new ArrayList<>();
    for (String id : ids) {
      Runnable cancel = () -> cancels.add(demo.client("sin").callAsync(Call.cancel(account, id)));
      Runnable redeem =
          () -> redemptions.add(demo.client("sin").callAsync(Call.redeem(account, id, 7)));
      (cancels.size() % 3 == 0 ? List.of(cancel, redeem) : List.of(redeem, cancel))
          .forEach(Runnable::run);
      if (cancels.size() == ids.size() / 2) {
        demo.cluster().leader("sin").orElseThrow().kill();
      }
      Thread.sleep(1);
    }

    long charged = 0;
    for (int job = 0; job < ids.size(); job++) {
      var outcome = (Reply.Cancellation) cancels.get(job).join();
      assertThat(redemptions.get(job).join() instanceof Reply.Yes).isEqualTo(!outcome.cancelled());
      charged += outcome.units();
    }
    demo.mend();
    assertThat(demo.balance(account).redeemed()).isEqualTo(charged);
  }

  private List<CompletableFuture<Reply>> send(
      String site, List<String> ids, Function<String, Call> call) {
    return ids.stream().map(call).map(demo.client(site)::callAsync).toList();
  }

  @Test
  void theCommandsRefundFreezeWithdrawAndClose() throws Exception {
    String account = demo.accountWith(100);
    demo.client("fra").redeem(account, "job-1", 10);
    demo.client("fra").hold(account, "job-2", 20, Duration.ofHours(1));

    assertThat(demo.command(Exit.YES, "lookup " + account + " job-1").out())
        .contains("counted for 10");
    demo.command(Exit.NO, "lookup " + account + " job-1 --purchase");
    demo.command(Exit.YES, "buy looked-up 5 --id order-1");
    demo.command(Exit.YES, "lookup looked-up order-1 --purchase");
    assertThat(demo.command(Exit.YES, "refund " + account + " job-1 --total 4").out())
        .contains("refunded 4");
    assertThat(demo.command(Exit.YES, "refund " + account + " job-1").out())
        .contains("refunded 10");
    demo.command(Exit.YES, "freeze " + account);
    assertThat(demo.command(Exit.NO, "redeem " + account + " 1").err()).contains("frozen");
    String chargeback = "withdraw " + account + " 500 --up-to --id chargeback";
    assertThat(demo.command(Exit.YES, chargeback).out()).startsWith("withdrew 80");
    assertThat(demo.command(Exit.YES, chargeback).out()).startsWith("already withdrew 80");
    demo.command(Exit.YES, "unfreeze " + account);

    assertThat(demo.command(Exit.UNDECIDED, "close " + account).err())
        .contains("20 are in open holds");
    demo.client("fra").capture(account, "fra", "job-2", 5);
    assertThat(
            demo.command(Exit.YES, "close " + account + " --json").json().path("withdrawn").asInt())
        .isEqualTo(95);
  }
}
