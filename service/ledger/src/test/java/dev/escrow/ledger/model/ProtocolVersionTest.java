package dev.escrow.ledger.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites;
import dev.escrow.ledger.model.Request.HoldCall.Action;
import dev.escrow.ledger.placement.Layered;
import dev.escrow.ledger.state.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pins what the ledger's messages mean, which no check of their bytes can see. Ledgers play the
 * same pseudorandom histories in every build, and all that they answer, send and save has a
 * checksum. They play each released version, and each pin is what that release itself computes.
 */
class ProtocolVersionTest {
  private static final int HISTORIES = 100;
  private static final int STEPS = 1_500;

  private final CRC32C checksum = new CRC32C();

  @ParameterizedTest
  @CsvSource({"11, rules 11: 28038430", "12, rules 12: 4742f75", "13, rules 13: 258253b9"})
  void whatTheLedgerDecidesChangesOnlyWithTheVersionOfItsRules(int version, String pinned) {
    for (int seed = 0; seed < HISTORIES; seed++) {
      play(version, new SplittableRandom(seed));
    }

    assertThat("rules %d: %x".formatted(version, checksum.getValue()))
        .as("See docs/releasing.md before you pin the new value")
        .isEqualTo(pinned);
  }

  @ParameterizedTest
  @CsvSource({"11, rules 11: 30a1fe74", "12, rules 12: 9664a1ff", "13, rules 13: cef31efc"})
  void soDoRefundsHoldsWithdrawalsCancelsFreezesAndMoves(int version, String pinned) {
    for (int seed = 0; seed < HISTORIES; seed++) {
      playWithBilling(version, new SplittableRandom(seed));
    }

    assertThat("rules %d: %x".formatted(version, checksum.getValue()))
        .as("See docs/releasing.md before you pin the new value")
        .isEqualTo(pinned);
  }

  private void play(int version, SplittableRandom random) {
    var sites = new Sites(4, List.of(0, 1), random.nextBoolean() ? 250 : 50, new Layered());
    sites.version = version;
    List<Sites.Pending> answers = new ArrayList<>();
    int lost = 0;
    for (int step = 0; step < STEPS; step++) {
      int site = random.nextInt(sites.count());
      int other = random.nextInt(sites.count());
      Lane lane = random.nextInt(4) == 0 ? Lane.BULK : Lane.URGENT;
      if (step == STEPS / 2 && site != other) {
        lost = 1 << other;
        sites.cutOff(lost);
        answers.add(sites.send(site, new Request.Fence(other, true)));
      } else if (step == STEPS / 4 && site == other) {
        sites.join();
      }
      switch (random.nextInt(50)) {
        case 0 -> sites.cutOff(lost | 1 << site);
        case 1, 2 -> sites.cutOff(lost);
        case 3, 4 -> sites.elapse(1L << random.nextInt(random.nextInt(8) == 0 ? 28 : 10));
        case 5, 6, 7, 8, 9, 10, 11, 12 -> {
          Request request = request(random, site);
          answers.add(sites.send(request.decidedBy(sites.ledger(site).topology(), site), request));
        }
        case 13, 14, 15, 16, 17, 18, 19, 20 -> sites.confirm(site, other, lane);
        default -> sites.deliver(site, other, lane);
      }
    }
    addToChecksum(sites, answers);
  }

  private void addToChecksum(Sites sites, List<Sites.Pending> answers) {
    answers.forEach(pending -> checksum.update(String.valueOf(pending.answer).getBytes(UTF_8)));
    for (int site = 0; site < sites.count(); site++) {
      // An image includes the checksums of all that its ledger has sent and received.
      Snapshot image = sites.ledger(site).image();
      for (byte[] block; (block = image.next()) != null; ) {
        checksum.update(block);
      }
    }
  }

  private static Request request(SplittableRandom random, int site) {
    String name = "account " + random.nextInt(4);
    Key account = Sites.key(name);
    int number = random.nextInt(40);
    int kind = random.nextInt(10);
    String text = name + (kind < 2 ? " order " : " job ") + number;
    RequestId id =
        random.nextInt(3) == 0
            ? new RequestId(Sites.key(text + " at " + site), site, Sites.EPOCH_MILLIS)
            : Sites.own(text);
    return switch (kind) {
      case 0, 1 -> new Request.Purchase(account, name, id, 5 + number, site);
      case 2 -> new Request.Lookup(account, id);
      case 3 -> new Request.Balance(account);
      default -> new Request.Redeem(account, id, 1 + random.nextInt(2) + number % 15);
    };
  }

  private void playWithBilling(int version, SplittableRandom random) {
    var sites = new Sites(4, List.of(0, 1), random.nextBoolean() ? 250 : 50, new Layered());
    sites.version = version;
    List<Sites.Pending> answers = new ArrayList<>();
    int lost = 0;
    for (int step = 0; step < STEPS; step++) {
      int site = random.nextInt(sites.count());
      int other = random.nextInt(sites.count());
      Lane lane = random.nextInt(4) == 0 ? Lane.BULK : Lane.URGENT;
      if (step == STEPS / 2 && site != other) {
        lost = 1 << other;
        sites.cutOff(lost);
        answers.add(sites.send(site, new Request.Fence(other, true)));
      } else if (step % (STEPS / 2) == STEPS / 4 && site == other) {
        sites.join();
      } else if (random.nextInt(500) == 0) {
        answers.add(sites.send(site, new Request.Move(other)));
      }
      switch (random.nextInt(50)) {
        case 0 -> sites.cutOff(lost | 1 << site);
        case 1, 2 -> sites.cutOff(lost);
        case 3, 4 -> sites.elapse(1L << random.nextInt(random.nextInt(8) == 0 ? 28 : 10));
        case 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18 -> {
          Request request = billingRequest(random, site);
          answers.add(sites.send(request.decidedBy(sites.ledger(site).topology(), site), request));
        }
        case 19, 20, 21, 22, 23, 24 -> sites.confirm(site, other, lane);
        case 25 -> sites.runUntilQuiet();
        default -> sites.deliver(site, other, lane);
      }
    }
    addToChecksum(sites, answers);
  }

  /** There are few IDs, so that a call often meets the charge or the hold that it names. */
  private static Request billingRequest(SplittableRandom random, int site) {
    String name = "account " + random.nextInt(2);
    Key account = Sites.key(name);
    int kind = random.nextInt(24);
    String text =
        kind < 3
            ? name + (kind < 2 ? " order " : " withdrawal ") + random.nextInt(20)
            : name + " job " + random.nextInt(6);
    RequestId id =
        random.nextInt(3) == 0
            ? new RequestId(Sites.key(text + " at " + site), site, Sites.EPOCH_MILLIS)
            : Sites.own(text);
    int units = random.nextInt(4) == 0 ? 12 : 8;
    int seconds = 1 << random.nextInt(16);
    return switch (kind) {
      case 0, 1 -> new Request.Purchase(account, name, id, 40, site);
      case 2 -> Request.Redeem.ofWithdrawal(account, id, units);
      case 3 -> new Request.Lookup(account, id);
      case 4 -> new Request.Balance(account);
      case 5 -> new Request.Cancel(account, id);
      case 6 -> new Request.Freeze(account, random.nextInt(4) == 0);
      case 7, 8, 9 -> Request.Redeem.hold(account, id, units, seconds);
      case 10 -> new Request.HoldCall(account, id, site, Action.CAPTURE, 1 + random.nextInt(units));
      case 11 -> new Request.HoldCall(account, id, site, Action.RELEASE, 0);
      case 12 -> new Request.HoldCall(account, id, site, Action.EXTEND, seconds);
      case 13, 14, 15, 16, 17 -> new Request.Refund(account, id, 1 + random.nextInt(units));
      default -> new Request.Redeem(account, id, units);
    };
  }
}
