package dev.escrow.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.read.SiteSums;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sites join at any moment and are fenced, while callers send the same IDs to several sites. Cuts
 * strike at every stage of a reconfiguration, and some outlast the retention period. A site is lost
 * only when it has reported everything, so the books must be exact: the purchases are those that
 * were made, and the write-off is what the lost sites held.
 */
@Tag("long")
class ReconfigurationInAnyOrderTest {
  private static final String NAME = "acme";
  private static final Key ACME = Sites.key(NAME);
  private static final int MAX_SITES = 5;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsFencesAndCutsLeaveTheBooksExact(boolean repeatsBeforeAFence) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 1_000); seed++) {
      try {
        new Game(new SplittableRandom(seed), repeatsBeforeAFence).play();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  /** These games once returned a duplicate twice, after a delay of over a retention period. */
  @ParameterizedTest
  @ValueSource(ints = {1538, 2689, 4895})
  void aLateRecountReturnsNoDuplicateASecondTime(int seed) {
    new Game(new SplittableRandom(seed), false).play();
  }

  private record Redemption(Request.Redeem request, Sites.Pending pending) {}

  private static final class Game {
    private final SplittableRandom random;
    private final Sites sites;
    private final List<Redemption> redemptions = new ArrayList<>();
    private final boolean repeatsBeforeAFence;
    private boolean calm;
    private int lost;
    private int newestId;
    private long bought;
    private long heldByLostSites;

    Game(SplittableRandom random, boolean repeatsBeforeAFence) {
      this.repeatsBeforeAFence = repeatsBeforeAFence;
      this.random = random;
      Placement lendingInReach =
          new EvenSplit() {
            @Override
            public void place(Book book) {
              int holder = random.nextInt(book.sites());
              if (!calm && book.reachable(holder)) {
                book.lend(holder, random.nextInt(-4, 9));
              }
            }
          };
      List<Integer> stewards = List.of(0, 1, 2).subList(0, 1 + random.nextInt(3));
      sites = new Sites(3, stewards, random.nextBoolean() ? 250 : 50, lendingInReach);
    }

    void play() {
      buy(survivor());
      for (int act = 0; act < 3; act++) {
        if (random.nextBoolean() && survivors().count() > 2) {
          loseASite();
        } else if (sites.count() < MAX_SITES) {
          sites.join();
          sites.cutOff(lost);
        }
        steps(random.nextInt(600));
      }
      settle();
      audit();
    }

    private void loseASite() {
      int doomed = survivor();
      settle();
      calm = true;
      buy(doomed); // With a sale, a steward tells its heir what it has spent.
      settle();
      read();
      heldByLostSites += sites.ledger(doomed).held(ACME);
      lost |= 1 << doomed;
      sites.cutOff(lost);
      calm = false;
      newestId++;
      steps(random.nextInt(50));
      sites.cutOff(lost);
      assertThat(sites.send(survivor(), new Request.Fence(doomed, true)).isYes()).isTrue();
    }

    private void steps(int count) {
      for (int step = 0; step < count; step++) {
        int site = survivor();
        int other = survivor();
        switch (random.nextInt(100)) {
          case 0 -> sites.cutOff(lost | 1 << site);
          case 1 -> sites.see(site, 0, lost | (1 << other & ~(1 << site)));
          case 2, 3, 4, 5 -> sites.cutOff(lost);
          case 6 -> sites.reload(site);
          case 7 -> passTime();
          case 8, 9 -> buy(site);
          case 10, 11, 12, 13, 14, 15, 16, 17, 18, 19 -> redeem(site);
          case 20, 21, 22 -> moveEveryLink();
          default -> deliver(site, other);
        }
      }
    }

    private void deliver(int from, int to) {
      Lane lane = random.nextInt(3) == 0 ? Lane.BULK : Lane.URGENT;
      sites.deliver(from, to, lane);
      sites.confirm(from, to, lane);
    }

    /** Every link moves once, which takes a reconfiguration about one stage further. */
    private void moveEveryLink() {
      for (Lane lane : Lane.ALL) {
        survivors().forEach(from -> survivors().forEach(to -> sites.deliver(from, to, lane)));
      }
    }

    /** After a jump of days, a reconfiguration may be unable to tell a duplicate from a new use. */
    private void passTime() {
      if (random.nextInt(3) == 0 && !repeatsBeforeAFence) {
        sites.elapse(2_000 * Topology.DEFAULT_RETENTION_SECONDS);
        newestId++;
      } else {
        sites.elapse(random.nextInt(6_000));
      }
    }

    private void buy(int site) {
      long units = 1L + random.nextInt(30);
      RequestId id = sites.minted("order" + bought, site);
      // A new site sells nothing until it has heard from every member, and nor does a lone one.
      var seller = sites.ledger(site).site;
      bought += (seller.reconfiguration.isActive() && !seller.lacksWitnesses()) ? units : 0;
      sites.send(site, new Request.Purchase(ACME, NAME, id, units, site));
    }

    private void redeem(int site) {
      boolean unique =
          !repeatsBeforeAFence && sites.ledger(site).topology().roster().fenced() != lost;
      newestId += random.nextInt(3) == 0 ? 1 : 0;
      RequestId id = Sites.own(unique ? "unique" + redemptions.size() : "job" + newestId);
      var request = new Request.Redeem(ACME, id, 1 + newestId % 6);
      redemptions.add(new Redemption(request, sites.send(site, request)));
    }

    private void settle() {
      boolean wasCalm = calm;
      calm = true;
      sites.cutOff(lost);
      sites.runUntilSettled();
      calm = wasCalm;
    }

    private Answer.Balance read() {
      return (Answer.Balance) requireNonNull(sites.settle(steward(), new Request.Balance(ACME)));
    }

    private void audit() {
      calm = true;
      Answer.Balance balance = read();
      long held = survivors().mapToLong(site -> sites.ledger(site).held(ACME)).sum();
      long chargedTwice = bought - heldByLostSites - cost() - held;

      assertThat(survivors()).noneMatch(site -> sites.ledger(site).isCounting());
      assertThat(balance.purchased()).as("purchased").isEqualTo(bought);
      assertThat(balance.heldBySite().stream().mapToLong(units -> units).sum()).isEqualTo(held);
      var parts =
          survivors()
              .mapToObj(site -> sites.ledger(site).sums().of(List.of(ACME)).getFirst())
              .toList();
      assertThat(parts).filteredOn(SiteSums.Part::isStewards).hasSize(1);
      assertThat(parts.stream().mapToLong(SiteSums.Part::purchased).sum()).isEqualTo(bought);
      assertThat(parts.stream().mapToLong(SiteSums.Part::remaining).sum()).isEqualTo(held);
      assertThat(chargedTwice).as("charged twice").isZero();
      assertThat(writtenOff()).as("written off").isEqualTo(heldByLostSites);
      if (held > 0) {
        assertThat(sites.settle(survivor(), new Request.Redeem(ACME, Sites.own("rest"), held)))
            .isInstanceOf(Answer.Yes.class);
      }
      assertThat(sites.settle(survivor(), new Request.Redeem(ACME, Sites.own("more"), 1)))
          .isEqualTo(Answer.No.INSUFFICIENT);
    }

    private long writtenOff() {
      return sites.ledger(steward()).writtenOff(0).losses().stream().mapToLong(Loss::units).sum();
    }

    private long cost() {
      Map<RequestId, Long> costs = new HashMap<>();
      redemptions.stream()
          .filter(redemption -> redemption.pending.isYes())
          .forEach(redemption -> costs.put(redemption.request.id(), redemption.request.units()));
      return costs.values().stream().mapToLong(units -> units).sum();
    }

    private int steward() {
      return sites.ledger(survivor()).topology().stewardOf(ACME);
    }

    private IntStream survivors() {
      return IntStream.range(0, sites.count()).filter(site -> (lost >> site & 1) == 0);
    }

    private int survivor() {
      int[] left = survivors().toArray();
      return left[random.nextInt(left.length)];
    }
  }
}
