package dev.escrow.simulator;

import dev.escrow.workload.model.Dist;
import dev.escrow.workload.model.Group;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Stream.IdForm;
import dev.escrow.workload.model.Stream.Op;
import dev.escrow.workload.model.Stream.Phase;
import dev.escrow.workload.model.Stream.Popularity;
import dev.escrow.workload.model.Stream.Repeat;
import dev.escrow.workload.model.Target;
import dev.escrow.workload.model.Weights;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A few accounts and what is asked of them. Ample balances are easy, so most of these are close to
 * empty, where one unit out of place changes an answer.
 */
final class RandomLoad {
  final List<Group> groups = new ArrayList<>();
  final List<Stream> streams = new ArrayList<>();
  final double durationS;
  double cancelShare;

  private final Dice dice;
  private final int sites;

  RandomLoad(Dice dice, int sites, double durationS) {
    this.dice = dice;
    this.sites = sites;
    this.durationS = durationS;
    List<Runnable> kinds =
        List.of(
            this::nearEmpty,
            this::racers,
            this::wholeBalances,
            this::draining,
            this::boughtAndSpentAtOnce,
            this::hedged,
            this::boughtElsewhere,
            this::resubmitted,
            this::ample);
    dice.someOf(kinds, dice.between(1, 4)).forEach(Runnable::run);
  }

  /** Has some or all jobs of each stream use holds, of which some outlast their timeouts. */
  void addHolds() {
    streams.replaceAll(stream -> stream.op() == Op.REDEEM ? stream.withHolds(holds()) : stream);
  }

  /** Has some of each stream's jobs refunded, and the last group's accounts frozen and drawn on. */
  void addBilling() {
    if (dice.chance(0.3)) addHolds();
    addRefunds();
    addSomeWithdrawalsAndFreezes();
  }

  /** Adds each kind of call or not, whatever others there are. */
  void addAnyKinds() {
    if (dice.chance(0.5)) addHolds();
    if (dice.chance(0.5)) addRefunds();
    if (dice.chance(0.4)) cancelShare = dice.scale(0.05, 1);
    addSomeWithdrawalsAndFreezes();
  }

  private void addSomeWithdrawalsAndFreezes() {
    if (dice.chance(0.6)) add(Op.WITHDRAW, steady(dice.scale(0.5, 10)), Dist.between(1, 8));
    if (dice.chance(0.5)) add(Op.FREEZE, steady(dice.scale(0.2, 2)), Dist.between(1, 1_500));
  }

  void addRefunds() {
    streams.replaceAll(stream -> stream.op() == Op.REDEEM ? stream.withRefunds(refunds()) : stream);
  }

  void addCancels() {
    if (dice.chance(0.3)) addBilling();
    cancelShare = dice.scale(0.1, 1);
  }

  private Stream.Refunds refunds() {
    return new Stream.Refunds(
        dice.scale(0.05, 1),
        Dist.between(1, (long) dice.scale(5, 5_000)),
        dice.scale(0.05, 1),
        dice.scale(0.05, 1));
  }

  private Stream.Holds holds() {
    return new Stream.Holds(
        dice.chance(0.3) ? 1 : dice.scale(0.1, 0.9),
        dice.chance(0.5) ? Dist.constant(0) : Dist.between(1, dice.between(1, 20)),
        Dist.between(1, (long) dice.scale(10, 5_000)),
        dice.oneOf(List.of(1, 2, 3, 3_600)),
        dice.scale(0.05, 0.7));
  }

  /** Demand a little above a trickle of small purchases. */
  private void nearEmpty() {
    addGroup("near-empty", dice.between(1, 6), Dist.between(1, 30));
    double rate = dice.scale(5, 150);
    add(Op.REDEEM, steady(rate), Dist.between(1, dice.between(1, 8)));
    add(Op.BUY, steady(rate / dice.scale(5, 30)), Dist.between(1, 30));
  }

  /** Each round buys one lot, and then several sites ask for it within a few milliseconds. */
  private void racers() {
    int accounts = dice.between(1, 4);
    Dist lot = Dist.constant(dice.between(1, 200));
    addGroup("racers", accounts, lot);
    double roundS = dice.scale(0.3, 4);
    double raceS = dice.scale(0.001, 0.2);
    int racers = accounts * dice.between(2, 6);
    add(Op.REDEEM, List.of(rest(roundS - raceS), new Phase(raceS, racers / raceS, null)), lot);
    add(Op.BUY, List.of(new Phase(roundS, accounts / roundS, null)), lot);
  }

  /** Requests for all or most of a scattered balance, among small ones. */
  private void wholeBalances() {
    long balance = dice.between(50, 5000);
    int accounts = dice.between(2, 12);
    addGroup("whole", accounts, Dist.constant(balance));
    long least = dice.chance(0.5) ? balance : balance / 3;
    add(Op.REDEEM, steady(dice.scale(1, 10)), Dist.between(least, balance));
    add(Op.BUY, steady(dice.scale(0.5, 5)), Dist.constant(balance));
    if (dice.chance(0.5)) add(Op.REDEEM, steady(dice.scale(1, 50)), Dist.between(1, 3));
  }

  /** One busy account that runs dry during the run. */
  private void draining() {
    double rate = dice.scale(50, 400);
    addGroup("draining", 1, Dist.constant((long) (rate * durationS * dice.scale(0.2, 1))));
    add(Op.REDEEM, steady(rate), Dist.between(1, dice.between(1, 3)));
    if (dice.chance(0.5)) add(Op.BUY, steady(0.3), Dist.between(10, 300));
  }

  private void boughtAndSpentAtOnce() {
    addGroup("new", dice.between(1, 20), Dist.constant(0));
    add(Op.BUY, steady(dice.scale(2, 20)), Dist.between(1, 1000), spreadOfSites(sites));
  }

  /** Own IDs that go to two sites at once, on accounts that keep running dry. */
  private void hedged() {
    int balance = dice.between(100, 1000);
    addGroup("hedged", dice.between(1, 4), Dist.constant(balance));
    double rate = dice.scale(30, 150);
    int perBalance = dice.between(10, 60);
    var hedge = new Repeat(dice.scale(0.2, 1), Dist.between(1, 20), Target.OTHER_SITE, 0);
    Dist units = Dist.between(1, 2L * balance / perBalance);
    add(Op.REDEEM, steady(rate), units, IdForm.UUID, null, List.of(hedge));
    add(Op.BUY, steady(rate / perBalance / dice.scale(1, 2)), Dist.constant(balance));
  }

  /** One site spends whatever the others buy, so a cut leaves purchases on its far side. */
  private void boughtElsewhere() {
    addGroup("bought-elsewhere", dice.between(1, 3), Dist.constant(0));
    double[] spender = new double[sites];
    spender[dice.between(0, sites - 1)] = 1;
    double rate = dice.scale(30, 150);
    add(Op.REDEEM, List.of(new Phase(durationS, rate, Weights.of(spender))), Dist.between(1, 3));
    var everywhere = new Phase(durationS, rate / dice.scale(5, 20), Weights.even(sites));
    add(Op.BUY, List.of(everywhere), Dist.between(1, 5), IdForm.MINTED, null, List.of());
  }

  /**
   * Requests that need other sites' rights, which are sent again from another site and then at the
   * first. In a cut the first site refuses while the other's attempt is held up, and after the heal
   * the balance would cover that attempt.
   */
  private void resubmitted() {
    int balance = dice.between(100, 1000);
    int accounts = dice.between(10, 30);
    addGroup("resubmitted", accounts, Dist.constant(balance));
    double rate = dice.scale(5, 30);
    List<Repeat> repeats =
        List.of(
            new Repeat(1, Dist.between(1, 300), Target.OTHER_SITE, 0),
            new Repeat(0.5, Dist.between(300, 2500), Target.ANY_NODE, 0));
    IdForm ids = dice.chance(0.7) ? IdForm.MINTED : IdForm.UUID;
    add(Op.REDEEM, steady(rate), Dist.between(balance / 2, balance), ids, null, repeats);
    add(Op.BUY, steady(rate * dice.scale(0.3, 1)), Dist.constant(balance));
  }

  private void ample() {
    addGroup("ample", dice.between(1, 10), Dist.between(1_000, 1_000_000));
    add(Op.REDEEM, steady(dice.scale(20, 200)), Dist.between(1, 100));
  }

  private void addGroup(String name, int count, Dist allowance) {
    List<Double> spread = dice.oneOf(List.of(List.of(), List.of(), List.of(0.7, 0.2)));
    double moveS = dice.chance(0.5) ? Group.STAYS : dice.scale(0.5, 5);
    groups.add(
        new Group(
            name, count, allowance, spreadOfSites(sites), moveS, spread, spreadOfSites(sites + 1)));
  }

  private void add(Op op, List<Phase> phases, Dist units) {
    add(op, phases, units, null);
  }

  private void add(Op op, List<Phase> phases, Dist units, @Nullable Weights thenRedeemAt) {
    add(op, phases, units, dice.oneOf(List.of(IdForm.values())), thenRedeemAt, repeats());
  }

  private void add(
      Op op,
      List<Phase> phases,
      Dist units,
      IdForm ids,
      @Nullable Weights thenRedeemAt,
      List<Repeat> repeats) {
    streams.add(
        new Stream(
            groups.size() - 1,
            op,
            phases,
            0,
            durationS,
            new Popularity(dice.chance(0.5), 0, 0),
            op == Op.REDEEM && dice.chance(0.15) ? Dist.between(1, 5) : Dist.constant(1),
            units,
            ids,
            thenRedeemAt,
            repeats));
  }

  private List<Repeat> repeats() {
    List<Target> targets = new ArrayList<>(List.of(Target.values()));
    targets.addAll(List.of(Target.OTHER_SITE, Target.OTHER_SITE));
    return dice.someOf(targets, dice.between(0, 3)).stream()
        .map(
            target ->
                new Repeat(
                    dice.scale(0.02, 0.6),
                    Dist.between(1, (long) dice.scale(20, 8000)),
                    target,
                    dice.chance(0.25) ? dice.between(1, 3) : 0))
        .toList();
  }

  private Weights spreadOfSites(int choices) {
    if (dice.chance(0.4)) return Weights.even(choices);
    double[] weights = new double[choices];
    Arrays.setAll(weights, site -> dice.scale(1, 50));
    return Weights.of(weights);
  }

  private List<Phase> steady(double rate) {
    return List.of(new Phase(durationS, rate, null));
  }

  private static Phase rest(double seconds) {
    return new Phase(seconds, 0, null);
  }
}
