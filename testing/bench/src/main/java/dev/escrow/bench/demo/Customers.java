package dev.escrow.bench.demo;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.client.EscrowClient;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * A light load to watch in the console; {@code escrow bench} is the one that measures and checks.
 * Each customer's demand wanders from site to site, so that its rights have to follow, and each
 * buys more before it runs out.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The console shows what becomes of the calls.
final class Customers implements AutoCloseable {
  private static final List<String> NAMES =
      List.of("aurora", "birch", "cobalt", "delta", "ember", "fjord", "granite", "harbor");
  private static final double HOTTEST_PER_SECOND = 240;
  private static final long TICK_MILLIS = 20;
  private static final long SECONDS_PER_SITE = 15;
  private static final double SHARE_AT_BUSIEST_SITE = 0.5;
  private static final long SECONDS_PER_PURCHASE = 60;
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final List<EscrowClient> sites;
  private final List<Customer> customers =
      IntStream.range(0, NAMES.size()).mapToObj(Customer::new).toList();
  private final SplittableRandom random = new SplittableRandom();
  private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
  private long elapsedMillis;

  Customers(LocalCluster cluster) {
    sites = cluster.layout().sites().stream().map(site -> connect(cluster, site)).toList();
    clock.scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, MILLISECONDS);
  }

  private static EscrowClient connect(LocalCluster cluster, String site) {
    List<String> nodes = cluster.nodes(site).stream().map(node -> node.endpoint().grpc()).toList();
    return cluster.credentials().applyTo(EscrowClient.builder(site, nodes)).build();
  }

  /** Buys or redeems under a new ID, and says so. It throws if the answer is not a yes. */
  static String callOnce(
      LocalCluster cluster, String site, Call.Kind kind, String account, long units) {
    try (EscrowClient client = connect(cluster, site)) {
      Reply reply = client.callAsync(new Call(kind, account, client.newId(), units)).join();
      if (reply instanceof Reply.Problem problem) {
        throw new IllegalArgumentException(
            "%s answered %s: %s".formatted(site, problem.code().text(), problem.detail()));
      }
      String verb = kind == Call.Kind.PURCHASE ? "bought" : "redeemed";
      return "%s %d for %s at %s".formatted(verb, units, account, site);
    }
  }

  private void tick() {
    elapsedMillis += TICK_MILLIS;
    customers.forEach(Customer::tick);
  }

  @Override
  public void close() {
    clock.close();
    sites.forEach(EscrowClient::close);
  }

  private final class Customer {
    private final int rank;
    private final String account;
    private final double perSecond;
    private final AtomicLong unitsLeft = new AtomicLong();
    private volatile boolean buying;

    Customer(int rank) {
      this.rank = rank;
      account = NAMES.get(rank);
      perSecond = HOTTEST_PER_SECOND / (rank + 1);
    }

    void tick() {
      long lot = Math.round(perSecond * SECONDS_PER_PURCHASE);
      if (!buying && unitsLeft.get() < lot / 2) {
        buy(lot);
      }
      int calls = (int) (perSecond * TICK_MILLIS / 1000 + random.nextDouble());
      for (int call = 0; call < calls && unitsLeft.get() > 0; call++) {
        redeem();
      }
    }

    private void buy(long units) {
      buying = true;
      EscrowClient site = chooseSite();
      site.callAsync(Call.purchase(account, site.newId(), units))
          .thenAccept(
              reply -> {
                unitsLeft.addAndGet(unitsOf(reply));
                buying = false;
              });
    }

    private void redeem() {
      EscrowClient site = chooseSite();
      site.callAsync(Call.redeem(account, site.newId(), 1), PATIENCE)
          .thenAccept(reply -> unitsLeft.addAndGet(-unitsOf(reply)));
    }

    private EscrowClient chooseSite() {
      int busiest = (int) ((rank + elapsedMillis / 1000 / SECONDS_PER_SITE) % sites.size());
      return sites.get(
          random.nextDouble() < SHARE_AT_BUSIEST_SITE ? busiest : random.nextInt(sites.size()));
    }

    private static long unitsOf(Reply reply) {
      return reply instanceof Reply.Yes yes ? yes.units() : 0;
    }
  }
}
