package dev.escrow.simulator;

import dev.escrow.simulator.Seeds.Family;
import dev.escrow.workload.model.Fault;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The random scenarios that {@link SeedsTest} plays, those that take longest first. */
enum Sample {
  MIXED(30, usual().of(Family.MIXED)::scenario),

  /**
   * Seeds that once had a wrong or late answer. Their scenarios are hard ones, but what a run meets
   * depends on its timing, so their bugs are told as stories too.
   */
  NOTORIOUS(
      _ ->
          Stream.of(
                  named(usual(), 7, 31, 39, 62, 64, 66, 100, 112),
                  named(usual(), 930_044, 9_104_111, 51_000_076),
                  named(usual().withOperations(), 1, 30, 35, 45, 7_000_001, 7_410_021, 8_840_169),
                  named(usual().withOperations(), 31_000_519, 40_005_032, 52_000_400, 81_002_328),
                  named(withoutUdp().withOperations(), 95_000_046))
              .flatMap(seeds -> seeds)),

  /** In each of these, a whole machine stood still at a site of one or two nodes. */
  STALLED(
      _ ->
          named(
              usual().withMachine(MachineKind.ONE_CORE),
              94_000_121,
              94_000_953,
              94_001_092,
              94_001_786)),

  /** Each loses a whole team at a site of about 26 nodes, amid the usual faults and operations. */
  DIVIDED_TEAMS(8, seed -> losingTeams(seed, 0)),

  /** The same, but one to four of the team are left, so that it is thin and may get stand-ins. */
  DIVIDED_THIN_TEAMS(6, seed -> losingTeams(seed, 1 + (int) (seed / 2 % 4))),
  DIVIDED_OPERATIONS(
      35,
      divided(
          usual(),
          Family.OPERATIONS,
          Family.MIXED,
          Family.OPERATIONS,
          Family.MOVES,
          Family.OPERATIONS)),
  DIVIDED_CALLS(
      50,
      divided(usual(), Family.PLAIN, Family.HOLDS, Family.BILLING, Family.PLAIN, Family.CANCELS)),
  DIVIDED_ONE_CORE(10, divided(usual().withMachine(MachineKind.ONE_CORE), Family.PLAIN)),
  DIVIDED_CROWDED(
      100, seed -> CrowdedFaults.scenario(seed, Story.NETWORK).dividedInto(partsOf(seed))),

  MOVES(30, usual().of(Family.MOVES)::scenario),
  OPERATIONS(180, usual().withOperations()::scenario),
  BILLING(100, usual().of(Family.BILLING)::scenario),
  ONE_CORE(32, usual().withMachine(MachineKind.ONE_CORE)::scenario),
  TWO_CORE(32, usual().withMachine(MachineKind.TWO_CORE)::scenario),
  CANCELS(30, usual().of(Family.CANCELS)::scenario),
  HOLDS(150, usual().of(Family.HOLDS)::scenario),
  PLAIN(300, usual()::scenario),

  LOSSY_WITHOUT_UDP(
      first -> range(first, 800, withoutUdp()::scenario).filter(Sample::losesManyPackets)),

  /** Faults that crowd into one second must never be taken for a cut. */
  CROWDED(500, seed -> CrowdedFaults.scenario(seed, Story.NETWORK)),

  /** The step and the beacons lost after it can leave a working link silent for over 700 ms. */
  LOSSY_STEPS(400, seed -> CrowdedFaults.lossySteps(seed, Story.NETWORK));

  @SuppressWarnings("ImmutableEnumChecker") // The functions keep no state.
  private final Function<Long, Stream<Scenario>> draw;

  Sample(int count, LongFunction<Scenario> scenario) {
    this(first -> range(first, count, scenario));
  }

  Sample(Function<Long, Stream<Scenario>> draw) {
    this.draw = draw;
  }

  List<Scenario> scenarios(long firstSeed) {
    return draw.apply(firstSeed).toList();
  }

  boolean isDivided() {
    return name().startsWith("DIVIDED");
  }

  /** The seeds take turns with those families. */
  private static LongFunction<Scenario> divided(Seeds seeds, Family... families) {
    return seed ->
        seeds.of(families[(int) (seed % families.length)]).withParts(partsOf(seed)).scenario(seed);
  }

  private static Scenario losingTeams(long seed, int spared) {
    List<Family> families =
        List.of(Family.PLAIN, Family.OPERATIONS, Family.MIXED, Family.OPERATIONS);
    return usual()
        .of(families.get((int) (seed % 4)))
        .scenario(seed)
        .losingTeamsOf(partsOf(seed), spared);
  }

  private static int partsOf(long seed) {
    return 2 + (int) (seed % 3);
  }

  private static Seeds usual() {
    return new Seeds(Story.NETWORK, Policies.SHIPPED, false);
  }

  private static Seeds withoutUdp() {
    return new Seeds(Story.NETWORK, Policies.SHIPPED, true);
  }

  private static Stream<Scenario> range(long first, int count, LongFunction<Scenario> scenario) {
    return LongStream.range(first, first + count).mapToObj(scenario);
  }

  private static Stream<Scenario> named(Seeds family, long... seeds) {
    return LongStream.of(seeds).mapToObj(family::scenario);
  }

  private static boolean losesManyPackets(Scenario scenario) {
    return scenario.workload().faults().stream()
        .anyMatch(fault -> fault.action() instanceof Fault.Degrade link && link.loss() > 0.08);
  }
}
