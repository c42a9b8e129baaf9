package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.world.Wires;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One random story: under load, crashes and cuts, a site is lost, fenced and replaced. It keeps
 * serving its own callers throughout, and at last comes back.
 */
final class Disaster extends StormyCluster {
  private static final int ACCOUNTS = 12;

  /** The first accounts hold this much more than the load can spend, at every site. */
  private static final int RICH_ACCOUNTS = 4;

  private static final long RICHES = 1_000_000_000;

  /** A yes in some site's log, whether or not its caller heard. */
  private record Deal(int site, long units) {}

  private final Map<Key, Map<Key, Long>> sales = new HashMap<>();
  private final Map<Key, Map<Key, Deal>> charges = new HashMap<>();

  private int calls;
  private boolean loading = true;

  Disaster(long seed) {
    super(seed, Topology.DEFAULT_RETENTION_SECONDS);
    histories.addReader(this::read);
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
}
