package dev.escrow.archive;

import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * After a gap or a fence, gives each account the adjustment that makes its events add up.
 *
 * <p>It reads the account's complete balance, and then waits until every feed has been read to its
 * end. If the account had no event meanwhile, the balance and the archive describe the same moment.
 * Otherwise it tries again later.
 */
final class Reconciler implements Task {
  private static final int ACCOUNTS_PER_STEP = 2_000;
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final List<Archiver.Site> sites;
  private final List<FeedCopier> copiers;
  private final Archive archive;
  private String lastAccount = "";
  private int turn;

  Reconciler(List<Archiver.Site> sites, List<FeedCopier> copiers, Archive archive) {
    this.sites = sites;
    this.copiers = copiers;
    this.archive = archive;
  }

  @Override
  public Duration step() throws InterruptedException {
    List<EscrowClient> members =
        archive.call(
            tables ->
                sites.stream()
                    .filter(site -> !tables.coverage().cursorOf(site.name()).isFenced())
                    .map(Archiver.Site::client)
                    .toList());
    long gaps = archive.call(tables -> tables.coverage().gaps());
    if (members.isEmpty()) {
      return PAUSE;
    }
    if (archive.call(tables -> tables.coverage().hasUnlistedGaps())) {
      if (!members.stream().allMatch(this::markAccountsOf)) {
        return PAUSE;
      }
      archive.change(tables -> tables.coverage().noteListed(gaps));
    }
    List<String> accounts =
        archive.call(tables -> tables.coverage().unreconciledAfter(lastAccount, ACCOUNTS_PER_STEP));
    lastAccount = accounts.isEmpty() ? "" : accounts.getLast();
    if (accounts.isEmpty() || archive.call(tables -> tables.coverage().leavesSitesOut())) {
      return PAUSE;
    }
    reconcile(accounts, members.get(turn++ % members.size()));
    return Duration.ZERO;
  }

  /** The lost events may be any account's, even one of which the archive has no other event. */
  private boolean markAccountsOf(EscrowClient site) {
    for (OptionalLong from = OptionalLong.of(0); from.isPresent(); ) {
      if (!(site.accounts(from.getAsLong()) instanceof FeedReply.Accounts page)) {
        return false;
      }
      archive.change(tables -> page.accounts().forEach(tables.coverage()::markUnreconciled));
      from = page.next();
    }
    return true;
  }

  private void reconcile(List<String> accounts, EscrowClient site) throws InterruptedException {
    long position = archive.call(tables -> tables.events().lastPosition());
    Map<String, Reply> balances = Balances.read(site, accounts);
    long readNanos = System.nanoTime();
    while (!copiers.stream().allMatch(copier -> copier.hasCaughtUpWith(readNanos))) {
      Thread.sleep(50);
    }
    archive.change(
        tables -> {
          balances.keySet().removeAll(tables.events().accountsAfter(position));
          tables.events().addToTotals();
          balances.forEach(
              (account, reply) -> {
                if (reply instanceof Reply.Balance balance) {
                  adjust(tables, account, balance.remaining() - tables.events().totalOf(account));
                }
              });
        });
  }

  /**
   * An adjustment is dated at the archive's {@code through}, so it changes no complete statement.
   */
  private static void adjust(Tables tables, String account, long units) {
    if (units != 0) {
      Instant time = Instant.ofEpochMilli(tables.coverage().throughMillis());
      tables
          .events()
          .append(
              List.of(new Event("", 0, time, Event.Type.ADJUSTMENT, account, "", "", units, 0)));
    }
    tables.coverage().markReconciled(account);
  }
}
