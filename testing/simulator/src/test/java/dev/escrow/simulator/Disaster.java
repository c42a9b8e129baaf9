package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.placement.Layered;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Translator;
import dev.escrow.simulator.SimulatedNode.Running;
import dev.escrow.workload.model.Wan;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One random story: under load, crashes and cuts, a site is lost, fenced and replaced. It keeps
 * serving its own callers throughout, and at last comes back.
 */
final class Disaster {
  private static final int NODES = 3;
  private static final int ACCOUNTS = 12;

  /** The first accounts hold this much more than the load can spend, at every site. */
  private static final int RICH_ACCOUNTS = 4;

  private static final long RICHES = 1_000_000_000;

  /** A yes in some site's log, whether or not its caller heard. */
  private record Deal(int site, long units) {}

  private final SplittableRandom random;
  private final World world;
  private final Wan wan;
  private final int founders;
  private final int doomed;
  private final List<Integer> stewards;
  private final Histories histories;
  private final Translator translator;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<Key, Map<Key, Long>> sales = new HashMap<>();
  private final Map<Key, Map<Key, Deal>> charges = new HashMap<>();

  private int startedSites;
  private int calls;
  private boolean loading = true;
  private boolean stormy;

  Disaster(long seed) {
    random = new SplittableRandom(seed);
    world = new World(seed);
    var dice = new Dice(random.split());
    founders = dice.between(2, 4);
    wan = Story.NETWORK.only(dice.someOf(Story.NETWORK.sites(), founders + 1));
    doomed = random.nextInt(founders);
    stewards = IntStream.range(0, dice.between(1, founders)).boxed().toList();
    histories = new Histories(wan.size());
    histories.addReader(this::read);
    translator = new Translator(clusterOf(founders));
    world.wires().setDelays((from, to) -> wan.oneWayNanos(from.site(), to.site()));
    Node.Settings settings = Scenario.crampedSettings(dice, new Layered());
    for (int node = 0; node < wan.size() * NODES; node++) {
      var id = new NodeId(node / NODES, node % NODES);
      nodes.add(
          new SimulatedNode(
              world, id, clusterOf(Math.max(founders, id.site() + 1)), settings, histories));
    }
  }

  private Cluster clusterOf(int sites) {
    Wan part = wan.only(wan.sites().subList(0, sites));
    var topology = new Topology(part.sites(), stewards, Scenario.rttMillis(part), 86_400);
    return Cluster.of(topology.foundedBy(founders), "secret", Collections.nCopies(sites, NODES));
  }

  void play() {
    startSitesUpTo(founders);
    for (int account = 0; account < ACCOUNTS; account++) {
      long units = account < RICH_ACCOUNTS ? RICHES : 300;
      assertThat(call(0, Call.purchase(name(account), "opening", units)))
          .isInstanceOf(Reply.Yes.class);
    }
    pass(3000);
    stormy = true;
    load();
    storm();
    pass(random.nextInt(3000));

    Wires.Fault loss = world.wires().unplug(node -> node.site() == doomed);
    pass(random.nextInt(3000));
    boolean joinsFirst = random.nextInt(4) == 0;
    if (joinsFirst) {
      addSite();
    }
    fence();
    if (!joinsFirst) {
      pass(random.nextInt(3000));
      addSite();
    }
    pass(random.nextInt(4000));
    stormy = false;
    await("the census ends", () -> survivors().allMatch(this::isSettled));

    loss.heal();
    await("the lost site stops", () -> ledger(doomed).isFenced());
    assertThat(ask(doomed, (at, done) -> submit(at, Call.redeem(name(0), "late", 1), done)))
        .isInstanceOf(Reply.Problem.class);
    loading = false;
    pass(10_000);
    IntStream.range(0, ACCOUNTS).forEach(account -> audit(name(account)));
  }

  private void startSitesUpTo(int end) {
    List<SimulatedNode> fresh = nodes.subList(startedSites * NODES, end * NODES);
    fresh.forEach(node -> node.machine().start());
    await("the sites start", () -> fresh.stream().allMatch(SimulatedNode::isReady));
    startedSites = end;
  }

  /** By a rolling restart, which an operator may have got only halfway through. */
  private void addSite() {
    int early = random.nextInt(3) == 0 ? random.nextInt(NODES) : NODES;
    for (int number = 0; number < NODES; number++) {
      if (number == early) {
        startSitesUpTo(founders + 1);
      }
      for (int site : survivors().filter(each -> each < founders).toArray()) {
        SimulatedNode node = nodes.get(site * NODES + number);
        node.setClusterFile(clusterOf(founders + 1));
        if (node.running() != null) {
          restart(node, 50);
        }
      }
      pass(1500);
    }
    startSitesUpTo(founders + 1);
  }

  private void fence() {
    int witness = survivors().findFirst().orElseThrow();
    await(
        "the fence is taken",
        () ->
            ask(
                    witness,
                    (at, done) ->
                        at.node().orders().fence(wan.sites().get(doomed), founders == 2, done))
                instanceof Reply.Yes);
  }

  private boolean isSettled(int site) {
    var roster = ledger(site).topology().roster();
    return roster.isFenced(doomed) && roster.has(founders) && !ledger(site).isCounting();
  }

  private void load() {
    if (!loading) return;
    world.schedule(random.nextLong(20_000_000), this::load);
    int site = random.nextInt(startedSites);
    int account = random.nextInt(ACCOUNTS);
    String id =
        random.nextBoolean()
            ? "job-" + calls++
            : MintedId.mint(wan.sites().get(site), world.wallMillis(), random);
    Call call =
        random.nextInt(12) == 0
            ? Call.purchase(name(account), id, 1 + random.nextInt(200))
            : Call.redeem(
                name(account), id, 1 + random.nextInt(random.nextInt(10) == 0 ? 100 : 10));
    send(site, (at, done) -> submit(at, call, done), reply -> judge(account, reply));
  }

  private static void judge(int account, Reply reply) {
    if (account < RICH_ACCOUNTS && reply instanceof Reply.Problem problem) {
      assertThat(problem.code()).as(name(account)).isNotEqualTo(Code.INSUFFICIENT);
    }
  }

  private void storm() {
    if (!stormy) return;
    world.schedule(random.nextLong(1_500_000_000), this::storm);
    int site = random.nextInt(startedSites);
    if (random.nextInt(4) == 0) {
      Wires.Fault cut = world.wires().unplug(node -> node.site() == site);
      world.schedule(random.nextLong(2_000_000_000), cut::heal);
      return;
    }
    boolean all = random.nextInt(6) == 0;
    for (SimulatedNode node : nodes.subList(site * NODES, (site + 1) * NODES)) {
      if (node.running() != null && (all || node.termLed() >= 0)) {
        restart(node, random.nextInt(1000));
      }
    }
  }

  private void restart(SimulatedNode node, long afterMillis) {
    node.stop(true);
    world.schedule(afterMillis * 1_000_000, node.machine()::start);
  }

  private void read(Chapter chapter) {
    for (Chapter.Verdict verdict : chapter.verdicts()) {
      if (verdict.request() instanceof Request.Redeem redeem
          && verdict.answer() instanceof Answer.Yes) {
        charges
            .computeIfAbsent(redeem.account(), _ -> new HashMap<>())
            .put(redeem.id().key(), new Deal(chapter.site(), redeem.units()));
      }
    }
    // A minted sale counts in the entry that brings it, though its yes may be held back.
    for (Request request : chapter.requests()) {
      if (request instanceof Request.Purchase sale
          && chapter.verdicts().stream()
              .noneMatch(v -> v.request().equals(sale) && !isNews(v.answer()))) {
        sales
            .computeIfAbsent(sale.account(), _ -> new HashMap<>())
            .put(sale.id().key(), sale.units());
      }
    }
  }

  private static boolean isNews(Answer answer) {
    return answer instanceof Answer.Yes yes && !yes.replayed();
  }

  private void audit(String name) {
    Key account = translator.account(name);
    long held = survivors().mapToLong(site -> ledger(site).held(account)).sum();
    var balance = (Reply.Balance) call(founders, Call.balance(name));
    long bought = requireNonNull(sales.get(account)).values().stream().reduce(0L, Long::sum);
    long writtenOff =
        survivors()
            .mapToObj(site -> ledger(site).writtenOff(0).losses())
            .flatMap(List::stream)
            .filter(loss -> loss.account().equals(name))
            .mapToLong(Loss::units)
            .max()
            .orElse(0);
    assertThat(balance.remaining()).as("what %s has left", name).isEqualTo(held);
    assertThat(balance.purchased()).isLessThanOrEqualTo(bought);
    assertThat(held + ledger(doomed).held(account) + spent(account, _ -> true))
        .as("what %s holds anywhere and has spent", name)
        .isLessThanOrEqualTo(bought);
    assertThat(balance.purchased() - held - writtenOff)
        .as("what %s is charged", name)
        .isBetween(spent(account, site -> site != doomed), spent(account, _ -> true));

    for (int repeat = 0; repeat < 2 && writtenOff > 0; repeat++) {
      assertThat(ask(founders, (at, done) -> at.node().orders().credit(name, writtenOff, done)))
          .isInstanceOfSatisfying(
              Reply.Yes.class, yes -> assertThat(yes.units()).isEqualTo(writtenOff));
    }
    int[] sites = survivors().toArray();
    int site = sites[random.nextInt(sites.length)];
    if (held + writtenOff > 0) {
      assertThat(call(site, Call.redeem(name, "rest", held + writtenOff)))
          .isInstanceOf(Reply.Yes.class);
    }
    assertThat(call(site, Call.redeem(name, "more", 1)))
        .extracting("code")
        .isEqualTo(Code.INSUFFICIENT);
  }

  private long spent(Key account, IntPredicate sites) {
    return charges.getOrDefault(account, Map.of()).values().stream()
        .filter(deal -> sites.test(deal.site))
        .mapToLong(Deal::units)
        .sum();
  }

  private Reply call(int site, Call call) {
    for (int attempt = 0; ; attempt++) {
      Reply reply = ask(site, (at, done) -> submit(at, call, done));
      if (attempt == 10
          || !(reply instanceof Reply.Problem problem && problem.code().unresolved())) {
        return reply;
      }
      pass(100);
    }
  }

  private Reply ask(int site, BiConsumer<Running, Consumer<Reply>> question) {
    List<Reply> replies = new ArrayList<>();
    send(site, question, replies::add);
    world.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(3));
    return replies.isEmpty() ? new Reply.Problem(Code.UNAVAILABLE, "no reply") : replies.getFirst();
  }

  private void send(int site, BiConsumer<Running, Consumer<Reply>> question, Consumer<Reply> done) {
    var running = nodes.get(site * NODES + random.nextInt(NODES)).running();
    if (running != null) {
      running.loop().execute(() -> question.accept(running, done));
    }
  }

  private static void submit(Running at, Call call, Consumer<Reply> done) {
    Caller caller =
        new Caller() {
          @Override
          public void reply(long tag, Reply reply) {
            done.accept(reply);
          }

          @Override
          public void flush() {}
        };
    at.node().submit(at.node().prepare(call), at.loop().nanos() + 1_000_000_000, caller, 0);
  }

  private IntStream survivors() {
    return IntStream.range(0, startedSites).filter(site -> site != doomed);
  }

  private Ledger ledger(int site) {
    return requireNonNull(histories.latest(site));
  }

  private static String name(int account) {
    return "account-" + account;
  }

  private void await(String what, BooleanSupplier done) {
    long limitNanos = world.nanos() + Duration.ofSeconds(40).toNanos();
    while (!done.getAsBoolean()) {
      assertThat(world.nanos()).as("by when %s", what).isLessThan(limitNanos);
      pass(50);
    }
  }

  private void pass(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }
}
