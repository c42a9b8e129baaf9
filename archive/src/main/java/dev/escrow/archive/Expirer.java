package dev.escrow.archive;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Withdraws what is left of each expired purchase. It acts only on an archive that has caught up
 * with every site, and only on an account whose events add up. See journal/expiry-and-alerts.md.
 */
final class Expirer implements Task {
  private static final Logger LOG = LoggerFactory.getLogger(Expirer.class);

  private static final int ACCOUNTS_PER_STEP = 1_000;
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final Sources sources;
  private final Archive archive;
  private String lastAccount = "";
  private int turn;
  private final AtomicBoolean hasWarned = new AtomicBoolean();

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
                    .accountsDue(
                        tables.coverage().throughMillis(), lastAccount, ACCOUNTS_PER_STEP));
    lastAccount = accounts.size() < ACCOUNTS_PER_STEP ? "" : accounts.getLast();
    List<EscrowClient> members = sources.members();
    if (accounts.isEmpty() || members.isEmpty()) {
      return PAUSE;
    }
    EscrowClient site = members.get(turn++ % members.size());
    Map<String, Reply> before = Balances.read(site, accounts);
    // A later event may show that another archiver has expired a lot, under a forgotten ID.
    if (!sources.catchUp(Duration.ofMinutes(1))) {
      return PAUSE;
    }
    // In a cut the sites cannot compare their clocks, so the debits' order may not be known yet.
    if (!(site.call(Call.balance(accounts.get(turn % accounts.size()))) instanceof Reply.Balance)) {
      return PAUSE;
    }
    List<CompletableFuture<Void>> withdrawals = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var due : dueLots(archive, accounts).entrySet()) {
        String account = due.getKey();
        if (before.get(account) instanceof Reply.Balance archived) {
          Runnable expiry =
              () ->
                  expire(
                      call -> ask(site, call),
                      archive,
                      account,
                      due.getValue(),
                      archived.purchased());
          withdrawals.add(CompletableFuture.runAsync(expiry, threads));
        }
      }
    }
    withdrawals.forEach(CompletableFuture::join);
    return PAUSE;
  }

  /** A token that lacks the role is no reason to stop the copying. */
  private Reply ask(EscrowClient site, Call call) {
    Reply reply = site.call(call);
    if (reply instanceof Reply.Problem problem
        && problem.code() == Code.FORBIDDEN
        && !hasWarned.getAndSet(true)) {
      LOG.error("Nothing expires until the token also has the role withdraw");
    }
    return reply;
  }

  /** Replays the accounts' events on a snapshot, so that the feeds are copied meanwhile. */
  static Map<String, List<Lot>> dueLots(Archive archive, List<String> accounts) {
    archive.change(tables -> tables.events().addToTotals());
    archive.commit();
    Map<String, List<Lot>> left = new HashMap<>();
    try (Tables snapshot = archive.snapshot()) {
      long throughMillis = snapshot.coverage().throughMillis();
      long gaps = snapshot.coverage().gaps();
      accounts.stream()
          .filter(snapshot.coverage()::isReconciled)
          .forEach(account -> left.put(account, snapshot.lots().leftAt(account, throughMillis)));
      archive.change(
          tables -> {
            if (tables.coverage().gaps() != gaps) {
              left.clear(); // The lots may have been adjusted since the snapshot.
            }
            left.forEach((account, lots) -> tables.lots().store(account, throughMillis, lots));
            // A site that has been read further may have the lot's withdrawal, or late spending of
            // it.
            left.replaceAll(
                (account, _) ->
                    tables.lots().leftAt(account, Long.MAX_VALUE).stream()
                        .filter(lot -> lot.expiresMillis() <= throughMillis)
                        .toList());
          });
    }
    return left;
  }

  /**
   * A lot whose withdrawal is not decided stays, and is tried again. Open holds are taken to be of
   * the first lots' units, as debits are.
   *
   * @param purchased what the account had bought before the archive caught up. Later purchases may
   *     hide debits that the replay lacks
   */
  static void expire(
      Function<Call, Reply> cluster,
      Archive archive,
      String account,
      List<Lot> lots,
      long purchased) {
    long heldOfEarlierLots = 0;
    for (Lot lot : lots) {
      if (!(cluster.apply(Call.balance(account)) instanceof Reply.Balance balance)) {
        return;
      }
      long archived = balance.remaining() - Math.max(0, balance.purchased() - purchased);
      long left = Math.clamp(archived - heldOfEarlierLots, 0, lot.units());
      long held = Math.clamp(balance.reserved() - heldOfEarlierLots, 0, left);
      heldOfEarlierLots += held;
      if (left > held
          && cluster.apply(Call.withdraw(account, lot.expiryId(), left - held))
              instanceof Reply.Problem problem
          && problem.code() != Code.ID_REUSED) {
        continue;
      }
      archive.change(tables -> tables.lots().remove(account, lot));
    }
  }
}
