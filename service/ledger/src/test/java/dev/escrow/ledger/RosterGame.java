package dev.escrow.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Sites are lost, fenced and added amid traffic, and the others hear of it in any order. */
public abstract class RosterGame {
  public record Sent(int site, Request request, Pending pending) {}

  public final SplittableRandom random;
  public final Sites sites;
  public final List<Sent> sent = new ArrayList<>();
  final boolean oneChangeAtATime;
  int doomed;

  private final Whimsy placement;
  private int lost;

  public RosterGame(SplittableRandom random, boolean oneChangeAtATime) {
    this.random = random;
    this.oneChangeAtATime = oneChangeAtATime;
    placement = new Whimsy(random);
    List<Integer> stewards = List.of(0, 1, 2).subList(0, 1 + random.nextInt(3));
    sites = new Sites(4, stewards, random.nextBoolean() ? 250 : 50, placement);
  }

  public static void playSeeds(int seeds, Function<SplittableRandom, RosterGame> game) {
    for (int seed = 0; seed < Integer.getInteger("seeds", seeds); seed++) {
      try {
        game.apply(new SplittableRandom(seed)).play();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  /** Sends a request, or has it forwarded. */
  public abstract void call(int site);

  public abstract void audit();

  void play() {
    for (int losses = 1 + random.nextInt(2); losses > 0; losses--) {
      doomed = survivor();
      steps(random.nextInt(250));
      lost |= 1 << doomed;
      sites.cutOff(lost);
      steps(random.nextInt(60));
      int witness = survivor();
      sites.cutOff(lost);
      sites.send(witness, new Request.Fence(doomed, true));
      if (!oneChangeAtATime && (lost & ~fencedAt(witness)) != 0) {
        sites.send(survivor(), new Request.Fence(doomed, true));
      }
      if (random.nextBoolean()) {
        steps(random.nextInt(60));
        sites.join();
        sites.cutOff(lost);
      }
      steps(random.nextInt(300));
      if (oneChangeAtATime) {
        quieten();
      }
    }
    quieten();
    // An order is lost with its site if that had told no other.
    for (int site = 0; site < sites.count(); site++) {
      if (isLost(site)) {
        sites.send(survivor(), new Request.Fence(site, true));
        // A new site that has yet to be admitted cannot pass the order on.
        sites.send(survivors().min().orElseThrow(), new Request.Fence(site, true));
      }
    }
    quieten();
    placement.calm = true;
    assertThat(sent).allMatch(attempt -> isLost(attempt.site) || attempt.pending.answer != null);
    audit();
  }

  public int fencedAt(int site) {
    return sites.ledger(site).topology().roster().fenced();
  }

  void quieten() {
    placement.calm = true;
    sites.cutOff(lost);
    sites.runUntilSettled();
    placement.calm = false;
  }

  private void steps(int count) {
    for (int step = 0; step < count; step++) {
      step();
    }
  }

  void step() {
    int site = random.nextInt(sites.count());
    int other = random.nextInt(sites.count());
    switch (random.nextInt(50)) {
      case 0 -> sites.cutOff(lost | 1 << site);
      case 1, 2 -> sites.cutOff(lost);
      case 3 -> sites.reload(site);
      case 4 -> sites.elapse(random.nextInt(400));
      case 5, 6, 7, 8, 9, 10, 11, 12, 13, 14 -> call(site);
      case 15, 16, 17, 18, 19, 20, 21, 22, 23, 24 -> sites.confirm(site, other, Lane.URGENT);
      default -> sites.deliver(site, other, random.nextInt(4) == 0 ? Lane.BULK : Lane.URGENT);
    }
  }

  public int stewardOf(Key account) {
    return sites.ledger(survivor()).topology().stewardOf(account);
  }

  /** A complete read, which must agree with what the survivors do hold. */
  Answer.Balance read(int steward, Key account) {
    var balance =
        (Answer.Balance) requireNonNull(sites.settle(steward, new Request.Balance(account)));
    assertThat(balance.complete()).isTrue();
    assertThat(balance.heldBySite().stream().mapToLong(units -> units).sum())
        .isEqualTo(held(account));
    return balance;
  }

  long held(Key account) {
    return survivors().mapToLong(site -> sites.ledger(site).held(account)).sum();
  }

  long writtenOff(int steward, String name) {
    return sites.ledger(steward).writtenOff(0).losses().stream()
        .filter(loss -> loss.account().equals(name))
        .mapToLong(Loss::units)
        .findFirst()
        .orElse(0);
  }

  boolean isLost(int site) {
    return (lost >> site & 1) != 0;
  }

  IntStream survivors() {
    return IntStream.range(0, sites.count()).filter(site -> !isLost(site));
  }

  public int survivor() {
    int[] left = survivors().toArray();
    return left[random.nextInt(left.length)];
  }
}
