package dev.escrow.ledger.context;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.dedup.ChargeSource;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How sites advance their generations together, and when they forget own IDs by them. */
class GenerationsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final Request JOB = new Request.Redeem(ACME, own("job"), 5);
  private static final long PERIOD_MILLIS = 1000 * Topology.DEFAULT_RETENTION_SECONDS;
  private static final long GENERATION_MILLIS = PERIOD_MILLIS / 16;

  private Sites sites = new Sites(3, 50, new EvenSplit());

  @BeforeEach
  void buy() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 100, STEWARD));
  }

  @Test
  @Tag("long")
  void inAnyOrderMembersStayOneGenerationApartAndAWindowSpansAPeriod() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new SplittableRandom(seed);
      sites = new Sites(3, 50, new EvenSplit());
      List<Long> leftByAllMillis = new ArrayList<>();
      while (leftByAllMillis.size() < 40) {
        int site = random.nextInt(3);
        long millis = random.nextLong(GENERATION_MILLIS / 8);
        switch (random.nextInt(60)) {
          case 0 -> sites.elapseWithout(site, millis / 16);
          case 1 -> sites.reload(site);
          case 2, 3 -> sites.elapse(millis);
          default -> sites.deliverMessages(site, random.nextInt(3), Lane.URGENT, 100);
        }
        LongSummaryStatistics all =
            IntStream.range(0, 3).mapToLong(this::generationAt).summaryStatistics();
        assertThat(all.getMax() - all.getMin()).isLessThanOrEqualTo(1);
        while (leftByAllMillis.size() < all.getMin()) {
          leftByAllMillis.add(sites.wallMillis);
        }
        int expired = (int) all.getMax() - ChargeRecord.WINDOW - 1;
        if (expired >= 0) {
          assertThat(sites.wallMillis - leftByAllMillis.get(expired))
              .isGreaterThanOrEqualTo(PERIOD_MILLIS);
        }
        assertThat(sites.wallMillis - Sites.EPOCH_MILLIS).isLessThan(4 * PERIOD_MILLIS);
      }
    }
  }

  @Test
  void aChargeAtTheEndOfAGenerationReplaysForSeventeenMore() {
    pass(GENERATION_MILLIS - 1);
    sites.settle(EAST, JOB);
    pass(1);
    passGenerations(16);
    pass(GENERATION_MILLIS - 1);
    assertThat(sites.settle(EAST, JOB)).isEqualTo(new Yes(5, EAST, true));

    pass(1);

    assertThat(sites.settle(EAST, JOB)).isEqualTo(new Yes(5, EAST, false));
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(90);
  }

  @Test
  void chargesSeventeenGenerationsApartCostOnce() {
    sites.settle(EAST, JOB);
    passGenerations(17);

    assertThat(sites.settle(WEST, JOB)).isEqualTo(new Yes(5, WEST, false));
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(95);
  }

  @Test
  void aCutSiteHoldsEveryGenerationBackUntilItIsFenced() {
    sites.isolate(WEST);
    passGenerations(40);
    assertThat(generationAt(EAST)).isZero();

    sites.send(STEWARD, new Request.Fence(WEST, false));
    sites.runUntilSettled();

    assertThat(List.of(generationAt(STEWARD), generationAt(EAST))).containsOnly(1L);
  }

  @Test
  void aNewSiteAdoptsTheGenerationAndAdvancesWithTheOthers() {
    passGenerations(5);
    int newcomer = sites.join();
    sites.runUntilSettled();
    assertThat(generationAt(newcomer)).isEqualTo(5);

    passGenerations(2);

    assertThat(IntStream.range(0, 4).mapToLong(this::generationAt)).containsOnly(7L);
  }

  @Test
  void aPayerKeepsItsRecordsUntilTheStewardsIndexHasSettledThem() {
    sites.stoppedIndexes = 1 << STEWARD;
    sites.settle(EAST, JOB);
    sites.settle(WEST, JOB);
    passGenerations(40);
    assertThat(streamAt(EAST).read(0, Position.START, 10).records()).hasSize(1);
    assertThat(sites.remembers(EAST, own("job").key())).isTrue();

    sites.stoppedIndexes = 0;
    passGenerations(3);

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(95);
    assertThat(streamAt(EAST).read(0, Position.START, 10).records()).isEmpty();
    assertThat(sites.remembers(EAST, own("job").key())).isFalse();
  }

  @Test
  void anIdleLedgerAsksForAnEntryWhenItsGenerationEnds() {
    pass(GENERATION_MILLIS - 7);

    assertThat(sites.ledger(EAST).maxIdleMillis()).isEqualTo(7);
  }

  @Test
  void aNewSiteThatHasHadOnlyHeadersOrdersItsChargesAfterTheMembers() {
    sites.settle(EAST, JOB);
    pass(GENERATION_MILLIS / 2);
    int newcomer = sites.join();
    for (int member = 0; member < newcomer; member++) {
      for (int from = 0; from <= newcomer; from++) {
        sites.deliver(from, member, Lane.URGENT);
      }
      Frame first = sites.ledger(member).streams().outbox(newcomer, Lane.URGENT).frame(0, 0);
      sites.apply(newcomer, 0, List.of(), List.of(first.headerOnly()), List.of());
    }

    LedgerContext site = sites.ledger(newcomer).site;
    assertThat(site.reconfiguration.isActive()).isTrue();
    assertThat(site.generations.nextTick())
        .isGreaterThan(streamAt(EAST).read(0, 0, 1).records().getFirst().tick());
  }

  private ChargeSource streamAt(int site) {
    return sites.ledger(site).indexInput().ownStreams();
  }

  private long generationAt(int site) {
    return Position.generation(streamAt(site).end(0));
  }

  private void passGenerations(int count) {
    for (int i = 0; i < count; i++) {
      pass(GENERATION_MILLIS);
    }
  }

  private void pass(long millis) {
    sites.elapse(millis);
    sites.runUntilSettled();
  }
}
