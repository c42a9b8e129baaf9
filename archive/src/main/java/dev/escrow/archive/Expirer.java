package dev.escrow.archive;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Withdraws what is left of each expired purchase. It acts only on an archive that has caught up
 * with every site, and only on an account whose events add up. See journal/expiry-and-alerts.md.
 */
final class Expirer implements Task {
  private static final Logger LOG = LoggerFactory.getLogger(Expirer.class);

  // Each step waits once for the feeds, so steps grow for as long as the cluster answers quickly.
  private static final int LEAST_ACCOUNTS_PER_STEP = 1_000;
  private static final int MOST_ACCOUNTS_PER_STEP = 16_000;
  private static final Duration QUICK = Duration.ofSeconds(2);

  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final long LEAST_WAIT_MILLIS = 1_500;

  /** An account that needs a damaged file waits so long for it. */
  private static final long ASIDE_MILLIS = 60_000;

  static final String WORK = "expire purchases";

  /** An archive that is further behind might hold far more than is due. */
  private static final Duration LATELY = Duration.ofSeconds(3);

  private final Sources sources;
  private final Archive archive;
  private String lastAccount = "";
  private int accountsPerStep = LEAST_ACCOUNTS_PER_STEP;
  private int turn;

  /** Whether a call of the last step has. The sites then take turns, however far they are. */
  private volatile boolean hasFailed;

  private final Set<Code> logged = ConcurrentHashMap.newKeySet();

  Expirer(Sources sources, Archive archive) {
    this.sources = sources;
    this.archive = archive;
  }

  @Override
  public Duration step() throws InterruptedException {
    List<String> accounts =
        archive.call(
            tables ->
                tables
                    .lots()
                    .accountsDue(tables.coverage().throughMillis(), lastAccount, accountsPerStep));
    boolean isFull = accounts.size() == accountsPerStep;
    lastAccount = isFull ? accounts.getLast() : "";
    List<EscrowClient> sites = sources.serving();
    if (accounts.isEmpty()
        || sites.isEmpty()
        || !(sources.hasCaughtUpWith(System.nanoTime() - LATELY.toNanos())
            || sources.catchUp(Sources.PATIENCE))) {
      return PAUSE;
    }
    turn++;
    EscrowClient site =
        hasFailed ? sites.get(turn % sites.size()) : nearestOf(sites, accounts.getFirst());
    hasFailed = false;
    long begunNanos = System.nanoTime();
    List<Expiry> expiries = hold(call -> ask(site, call), archive, accounts);
    boolean isQuick = System.nanoTime() - begunNanos < QUICK.toNanos();
    boolean isKnown = sources.knowsTheOrder(site, accounts.get(turn % accounts.size()));
    List<String> held = expiries.stream().map(Expiry::account).toList();
    finish(archive, expiries, isKnown ? dueLots(archive, held) : Map.of());
    accountsPerStep =
        Math.clamp(
            isFull && isKnown && isQuick ? 4 * accountsPerStep : accountsPerStep / 2,
            LEAST_ACCOUNTS_PER_STEP,
            MOST_ACCOUNTS_PER_STEP);
    return isFull && isKnown ? Duration.ZERO : PAUSE;
  }

  /** Every call goes to one site and back, so it takes the first that answers. */
  private static EscrowClient nearestOf(List<EscrowClient> sites, String anyAccount) {
    var nearest = new CompletableFuture<EscrowClient>();
    Call call = Call.localBalance(anyAccount);
    for (EscrowClient site : sites) {
      var _ = site.callAsync(call).whenComplete((_, _) -> nearest.complete(site));
    }
    return nearest.join();
  }

  /** A token that lacks the role is no reason to stop the copying. */
  private Reply ask(EscrowClient site, Call call) {
    Reply reply = site.call(call);
    if (reply instanceof Reply.Problem problem && problem.code() != Code.INSUFFICIENT) {
      hasFailed = true;
    }
    if (reply instanceof Reply.Problem problem && logged.add(problem.code())) {
      switch (problem.code()) {
        case FORBIDDEN -> LOG.error("Nothing expires until the token also has the role withdraw");
        case INVALID ->
            LOG.error(
                "Nothing expires until the cluster's upgrade is finalized: {}", problem.detail());
        case UNAVAILABLE -> LOG.warn("An expiry has to wait: {}", problem.detail());
        default -> {}
      }
    }
    return reply;
  }

  /**
   * Holds what seems to be due. This replay is not kept, since it may lack news of wrong clocks.
   */
  static List<Expiry> hold(Function<Call, Reply> cluster, Archive archive, List<String> accounts) {
    Map<String, List<Lot>> due = new HashMap<>();
    Set<String> aside = new HashSet<>();
    try (Tables snapshot = snapshotOf(archive)) {
      long throughMillis = snapshot.coverage().throughMillis();
      archive
          .setbacks()
          .spare(
              WORK,
              reconciled(snapshot, accounts),
              some -> due.putAll(snapshot.lots().dueBy(some, throughMillis)),
              aside::add);
      archive.change(
          tables ->
              aside.forEach(
                  account -> tables.lots().postpone(account, throughMillis + ASIDE_MILLIS)));
    }
    List<Expiry> expiries =
        accounts.stream()
            .filter(account -> !aside.contains(account))
            .map(account -> new Expiry(cluster, account))
            .toList();
    atOnce(expiries, expiry -> expiry.hold(due.getOrDefault(expiry.account(), List.of())));
    for (Expiry expiry : expiries) {
      if (expiry.wasEmpty()) {
        List<Lot> spent = due.getOrDefault(expiry.account(), List.of());
        archive.change(tables -> spent.forEach(lot -> tables.lots().remove(expiry.account(), lot)));
      }
    }
    return expiries;
  }

  /** The wait for holds is random, so that two archivers do not keep meeting each other's. */
  static void finish(Archive archive, List<Expiry> expiries, Map<String, List<Lot>> due) {
    atOnce(expiries, expiry -> expiry.finish(due.getOrDefault(expiry.account(), List.of())));
    archive.change(
        tables -> {
          long untilMillis =
              tables.coverage().throughMillis()
                  + ThreadLocalRandom.current().nextLong(LEAST_WAIT_MILLIS, 2 * LEAST_WAIT_MILLIS);
          expiries.stream()
              .filter(Expiry::metHolds)
              .forEach(expiry -> tables.lots().postpone(expiry.account(), untilMillis));
        });
  }

  private static void atOnce(List<Expiry> expiries, Consumer<Expiry> step) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      expiries.stream()
          .map(expiry -> CompletableFuture.runAsync(() -> step.accept(expiry), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static Tables snapshotOf(Archive archive) {
    archive.commit();
    return archive.snapshot();
  }

  /**
   * Makes final what the events so far have left of the accounts' lots. The {@link Pruner} does so
   * too, and neither's older result may replace the other's.
   */
  static Map<String, List<Lot>> dueLots(Archive archive, List<String> accounts) {
    synchronized (archive) {
      return settle(archive, accounts);
    }
  }

  /** Replays the accounts' events on a snapshot, so that the feeds are copied meanwhile. */
  private static Map<String, List<Lot>> settle(Archive archive, List<String> accounts) {
    long throughMillis;
    long gaps;
    Map<String, LotReplay.Standing> left;
    try (Tables snapshot = snapshotOf(archive)) {
      throughMillis = snapshot.coverage().throughMillis();
      gaps = snapshot.coverage().gaps();
      left = snapshot.lots().standingsAt(reconciled(snapshot, accounts), throughMillis);
    }
    return archive.call(
        tables -> {
          if (tables.coverage().gaps() != gaps) {
            return Map.of(); // The lots may have been adjusted since the snapshot.
          }
          tables.lots().store(left, throughMillis);
          return tables.lots().siftDueBy(left.keySet(), throughMillis);
        });
  }

  private static List<String> reconciled(Tables tables, List<String> accounts) {
    return accounts.stream().filter(tables.coverage()::isReconciled).toList();
  }
}
