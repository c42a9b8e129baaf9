package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Rights are conserved whatever order streams arrive in, and whatever placement proposes. */
class AnyOrderTest {
  private static final Key ACME = Sites.key("acme");
  private static final int SITES = 4;

  private record Sent(Request request, Pending pending) {}

  @Test
  @Tag("long")
  void everythingBoughtIsRedeemedOnceOrCanStillBe() {
    for (int seed = 0; seed < 3000; seed++) {
      try {
        play(new SplittableRandom(seed));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static void play(SplittableRandom random) {
    Whimsy placement = new Whimsy(random);
    Sites sites = new Sites(SITES, random.nextBoolean() ? 250 : 50, placement);
    List<Sent> sent = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      int site = random.nextInt(SITES);
      switch (random.nextInt(40)) {
        case 0 -> sites.isolate(site);
        case 1, 2 -> sites.heal();
        case 3 -> sites.reload(site);
        case 4 -> sites.elapse(random.nextInt(400));
        case 5, 6, 7, 8, 9, 10, 11, 12, 13, 14 -> {
          Request request = request(random, site);
          sent.add(new Sent(request, sites.send(request.decidedBy(sites.topology, site), request)));
        }
        default ->
            sites.deliver(
                site, random.nextInt(SITES), random.nextInt(4) == 0 ? Lane.BULK : Lane.URGENT);
      }
    }
    placement.calm = true;
    sites.heal();
    sites.runUntilQuiet();

    assertThat(sent).allMatch(attempt -> attempt.pending.answer != null);
    long remaining = remaining(sent);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(remaining);
    if (remaining > 0) {
      Request rest = new Request.Redeem(ACME, Sites.own("rest"), remaining);
      assertThat(sites.settle(random.nextInt(SITES), rest)).isInstanceOf(Answer.Yes.class);
    }
    Request more = new Request.Redeem(ACME, Sites.own("more"), 1);
    assertThat(sites.settle(random.nextInt(SITES), more)).isEqualTo(Answer.No.INSUFFICIENT);
  }

  private static Request request(SplittableRandom random, int site) {
    String name = String.valueOf(random.nextInt(12));
    boolean buying = random.nextInt(4) == 0;
    RequestId id =
        random.nextInt(3) == 0
            ? new RequestId(Sites.key(name + " " + buying + site), site, Sites.EPOCH_MILLIS)
            : Sites.own(name + buying);
    return buying
        ? new Request.Purchase(ACME, "acme", id, 1 + random.nextInt(12), site)
        : new Request.Redeem(
            ACME, id, 1 + Math.floorMod(name.hashCode(), 5) + random.nextInt(5) / 4);
  }

  private static long remaining(List<Sent> sent) {
    Map<Key, Long> bought = new HashMap<>();
    Map<Key, Long> redeemed = new HashMap<>();
    for (Sent attempt : sent) {
      if (attempt.pending.isYes() && attempt.request instanceof Request.Purchase purchase) {
        bought.merge(purchase.id().key(), purchase.units(), Math::max);
      } else if (attempt.pending.isYes() && attempt.request instanceof Request.Redeem redeem) {
        redeemed.merge(redeem.id().key(), redeem.units(), Math::max);
      }
    }
    return bought.values().stream().reduce(0L, Long::sum)
        - redeemed.values().stream().reduce(0L, Long::sum);
  }
}
