package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A steward and a payer are cut off from each other and from all other sites, and each loses time
 * in turn while own IDs are retried and used again. They meet before any third site does. Then the
 * cut heals, or any one site is lost. Each ID has an account of its own.
 */
class UnseenTimeInAnyOrderTest {
  private static final int STEWARD = 0;
  private static final int PAYER = 2;
  private static final long HOUR = 3_600_000;
  private static final long BOUGHT = 1L << 40;

  enum Fault {
    OUTAGES,
    SUSPENSIONS,
    SUSPENSIONS_THAT_STOP_THE_WALL_CLOCK,
    /** The other sites are suspended too, so that only the wall clocks show the time. */
    SUSPENSIONS_OF_EVERY_SITE
  }

  @ParameterizedTest
  @EnumSource
  void anIdCostsItsLargestChargeHoweverLongTheCut(Fault fault) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 100); seed++) {
      try {
        new Game(new SplittableRandom(seed), fault).play();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static final class Job {
    final String name;
    final IdHistory history;
    final List<Long> uses = new ArrayList<>();
    int firstHour;

    Job(String name) {
      this.name = name;
      history = new IdHistory(Sites.key(name), Sites.own(name));
    }

    Key account() {
      return Sites.key(name);
    }
  }

  private static final class Game {
    private final SplittableRandom random;
    private final Fault fault;
    private final Sites sites = new Sites(4, 50, new EvenSplit());
    private final List<Job> jobs = IntStream.range(0, 6).mapToObj(n -> new Job("job" + n)).toList();
    private int hour;

    Game(SplittableRandom random, Fault fault) {
      this.random = random;
      this.fault = fault;
    }

    void play() {
      for (Job job : jobs) {
        RequestId order = Sites.own("order for " + job.name);
        sites.settle(STEWARD, new Request.Purchase(job.account(), job.name, order, BOUGHT, 0));
      }
      passHours(1);
      sites.cutOff(0b1111);
      List<Integer> sleepers = new ArrayList<>(List.of(STEWARD, PAYER));
      if (fault == Fault.SUSPENSIONS_OF_EVERY_SITE) {
        sleepers.addAll(List.of(1, 3));
      }
      while (!sleepers.isEmpty()) {
        spend();
        int sleeper = sleepers.get(random.nextInt(sleepers.size()));
        sleepers.removeIf(site -> site == sleeper);
        loseTime(sleeper, 25 + random.nextInt(40));
      }
      spend();
      sites.cutOff(1 << 1 | 1 << 3);
      sites.runUntilSettled();
      for (int round = random.nextInt(3); round > 0; round--) {
        sites.elapse(60_000);
        spend();
        sites.runUntilSettled();
        sites.reload(random.nextInt(sites.count()));
      }
      sites.elapse(10_000);
      sites.runUntilSettled();
      int lost = random.nextInt(2 * sites.count());
      sites.cutOff(1 << lost & 0b1111);
      if (lost < sites.count()) {
        sites.send(lost == 3 ? 1 : 3, new Request.Fence(lost, true));
      }
      sites.runUntilSettled();
      passHours(1);
      jobs.forEach(job -> audit(job, lost));
    }

    private void loseTime(int site, int hours) {
      hour += hours;
      if (fault == Fault.OUTAGES) {
        sites.elapseWithout(site, hours * HOUR);
        return;
      }
      if (fault == Fault.SUSPENSIONS_THAT_STOP_THE_WALL_CLOCK) {
        sites.wallErrorMillis[site] -= hours * HOUR;
      }
      sites.elapseUnevenly(site, hours * HOUR, 0);
    }

    private void passHours(int hours) {
      for (int end = hour + hours; hour < end; hour++) {
        sites.elapse(HOUR);
        sites.runUntilSettled();
      }
    }

    private void spend() {
      for (int count = random.nextInt(12); count > 0; count--) {
        send(random.nextBoolean() ? STEWARD : PAYER, jobs.get(random.nextInt(jobs.size())));
        passHours(random.nextInt(8) == 0 ? random.nextInt(6) : 0);
      }
    }

    private void send(int site, Job job) {
      boolean isNew = job.uses.isEmpty() || hour - job.firstHour > 24 + 28;
      if (!isNew && hour - job.firstHour >= 24) {
        return;
      }
      long units =
          isNew ? 100L * (1 + random.nextInt(1_000)) + job.uses.size() : job.uses.getLast();
      Answer answer = job.history.redeem(sites, site, units);
      if (isNew && answer != Answer.No.ID_REUSED) {
        job.uses.add(units);
        job.firstHour = hour;
      }
    }

    private void audit(Job job, int lost) {
      long largest = job.uses.stream().mapToLong(Long::longValue).max().orElse(0);
      long left = sites.heldEverywhere(job.account());
      if (lost < sites.count()) {
        left -= sites.ledger(lost).held(job.account());
        left +=
            sites.ledger(lost == STEWARD ? 1 : STEWARD).writtenOff(0).losses().stream()
                .filter(listed -> listed.account().equals(job.name))
                .mapToLong(Loss::units)
                .sum();
      }
      // What a lost site had spent and told nobody of is in its write-off.
      long least = lost == STEWARD ? 0 : largest;
      assertThat(BOUGHT - left)
          .as("cost of %s with site %d lost", job.uses, lost)
          .isBetween(least, largest);
    }
  }
}
