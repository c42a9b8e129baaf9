package dev.escrow.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Translator;
import dev.escrow.workload.model.Wan;
import dev.escrow.world.Hardware;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A random cluster of 2 to 12 sites with 8 to 60 nodes each, its load, and the checks on its books.
 * {@link LargeSitesGameTest} plays on it.
 */
final class LargeSites {
  private static final List<String> ACCOUNTS = List.of("a0", "a1", "a2", "a3");
  private static final long LOOK_EVERY_MILLIS = 100;

  private record Paid(Call call, LargeSite site) {}

  final Dice dice;
  final World world;
  final Histories histories;
  final SimulatedCluster cluster;
  final List<LargeSite> sites = new ArrayList<>();

  private final Topology topology;
  private final RightsConserved conservation;
  private final List<String> story = new ArrayList<>();
  private final List<Runnable> heals = new ArrayList<>();
  private final Map<String, Paid> yeses = new LinkedHashMap<>();
  private boolean loaded;
  private int ids;

  LargeSites(long seed, Hardware hardware) {
    dice = new Dice(new SplittableRandom(seed));
    world = new World(seed);
    world.setHardware(hardware);
    int count = dice.chance(0.08) ? dice.between(6, 12) : dice.between(2, 4);
    Wan wan = Story.NETWORK.only(dice.someOf(Story.NETWORK.sites(), count));
    topology = Topology.withCentralStewards(wan.sites(), Scenario.rttMillis(wan), 86_400);
    for (int site = 0; site < count; site++) {
      int size = dice.chance(0.12) ? dice.between(21, 60) : dice.between(8, 21);
      sites.add(new LargeSite(this, site, size));
    }
    histories = new Histories(count);
    conservation = new RightsConserved(histories);
    var refusals = new RefusalsFounded(world, histories);
    histories.addReader(conservation);
    histories.addReader(refusals);
    var translator = new Translator(file());
    for (String account : ACCOUNTS) {
      conservation.watch(translator.account(account), account);
      refusals.watch(translator.account(account));
    }
    Node.Settings settings = Scenario.crampedSettings(dice, Policies.named(Policies.SHIPPED));
    List<Integer> machines = sites.stream().map(_ -> LargeSite.MOST_LISTED).toList();
    cluster = new SimulatedCluster(world, wan, file(), machines, settings, histories);
    say("sites", wan.sites(), "of", file().nodeCounts(), "with stewards", topology.stewards());
  }

  /** The cluster file as the operator now has it. */
  Cluster file() {
    return new Cluster(
        topology,
        "secret",
        sites.stream().map(LargeSite::listed).toList(),
        sites.stream().map(LargeSite::wanted).toList(),
        sites.stream().map(LargeSite::returned).toList());
  }

  /** Founds the sites, opens the accounts and starts the load. */
  void open() {
    cluster.start();
    assertThat(until(cluster::isAllReady, 20_000)).as("every site starts").isTrue();
    pass(1500);
    for (String account : ACCOUNTS) {
      Call purchase = Call.purchase(account, "open", (long) dice.scale(300, 100_000));
      assertThat(await(dice.oneOf(sites), purchase)).isInstanceOf(Reply.Yes.class);
    }
    loaded = true;
    offerLoad();
    lookAfterSites();
  }

  boolean isLoaded() {
    return loaded;
  }

  void stopLoad() {
    loaded = false;
  }

  /** A redemption of more than any account holds. */
  Call tooMuch() {
    return Call.redeem(dice.oneOf(ACCOUNTS), "big-" + ids++, 1L << 40);
  }

  /** Lets a fault last for so long, or until {@link #healAll}. */
  void hold(long millis, Wires.Fault fault) {
    var over = new AtomicBoolean();
    Runnable heal =
        () -> {
          if (!over.getAndSet(true)) fault.heal();
        };
    heals.add(heal);
    after(millis, heal);
  }

  void healAll() {
    List.copyOf(heals).forEach(Runnable::run);
    say("healed");
  }

  /** Every yes must replay, the books must balance, and one site must redeem all that remains. */
  void audit() {
    Map<Paid, Reply> replays = new HashMap<>();
    yeses.values().forEach(paid -> paid.site.ask(paid.call, reply -> replays.put(paid, reply)));
    pass(2500);
    for (Paid paid : yeses.values()) {
      assertThat(replays.get(paid))
          .as("the replay of %s", paid.call)
          .isInstanceOfSatisfying(Reply.Yes.class, yes -> assertThat(yes.replayed()).isTrue());
    }
    for (String account : ACCOUNTS) {
      assertThat(await(dice.oneOf(sites), Call.balance(account)))
          .isInstanceOfSatisfying(Reply.Balance.class, balance -> redeemAll(account, balance));
    }
  }

  private void redeemAll(String account, Reply.Balance balance) {
    long held = balance.held().values().stream().mapToLong(Long::longValue).sum();
    assertThat(held).as("%s", balance).isEqualTo(balance.remaining());
    if (held > 0) {
      assertThat(await(dice.oneOf(sites), Call.redeem(account, "all", held)))
          .isInstanceOf(Reply.Yes.class);
    }
  }

  void after(long millis, Runnable task) {
    world.schedule(millis * 1_000_000, task);
  }

  long nowMillis() {
    return world.nanos() / 1_000_000;
  }

  void pass(long millis) {
    for (long left = millis; left > 0; left -= 20) {
      world.runFor(Duration.ofMillis(Math.min(20, left)));
      conservation.sweep();
    }
  }

  boolean until(BooleanSupplier done, long millis) {
    for (long waited = 0; waited < millis && !done.getAsBoolean(); waited += LOOK_EVERY_MILLIS) {
      pass(LOOK_EVERY_MILLIS);
    }
    return done.getAsBoolean();
  }

  /** Adds a line to the story that a failure tells. */
  void say(Object... words) {
    story.add(nowMillis() + " ms: " + Stream.of(words).map(String::valueOf).collect(joining(" ")));
  }

  String story() {
    return String.join("\n", story);
  }

  private void lookAfterSites() {
    after(LOOK_EVERY_MILLIS, this::lookAfterSites);
    sites.forEach(LargeSite::lookAfter);
  }

  private void offerLoad() {
    if (!loaded) return;
    world.schedule((long) (dice.upTo(40) * 1e6), this::offerLoad);
    LargeSite site = dice.chance(0.4) ? sites.getFirst() : dice.oneOf(sites);
    String id =
        dice.chance(0.6) ? "job-" + ids++ : mint(dice.chance(0.7) ? site : dice.oneOf(sites));
    String account = dice.oneOf(ACCOUNTS);
    Call call =
        dice.chance(0.05)
            ? Call.purchase(account, id, dice.between(1, 500))
            : Call.redeem(account, id, (long) dice.scale(1, 200));
    offer(site, call, 4);
  }

  private String mint(LargeSite home) {
    return MintedId.mint(topology.sites().get(home.index), world.wallMillis(), dice.random());
  }

  /** Some calls go to retired nodes, and some are sent again, often to another site. */
  private void offer(LargeSite site, Call call, int retries) {
    int node = dice.chance(0.3) ? dice.between(0, site.listed() - 1) : dice.oneOf(site.wanted());
    site.ask(
        node,
        call,
        reply -> {
          if (reply instanceof Reply.Yes) yeses.putIfAbsent(call.id(), new Paid(call, site));
          if (loaded && retries > 0 && dice.chance(reply instanceof Reply.Yes ? 0.05 : 0.5)) {
            after(100, () -> offer(dice.chance(0.5) ? site : dice.oneOf(sites), call, retries - 1));
          }
        });
  }

  private Reply await(LargeSite site, Call call) {
    List<Reply> replies = new ArrayList<>();
    site.ask(call, replies::add);
    assertThat(until(() -> !replies.isEmpty(), 5000)).as("%s is answered", call).isTrue();
    return replies.getFirst();
  }
}
