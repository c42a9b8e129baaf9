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
import java.util.Set;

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

  private final Sources sources;
  private final Archive archive;
  private String lastAccount = "";
  private int turn;

  Reconciler(Sources sources, Archive archive) {
    this.sources = sources;
    this.archive = archive;
  }

  @Override
  public Duration step() throws InterruptedException {
    List<EscrowClient> members = sources.members();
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
      archive.change(
          tables -> {
            long sinceMillis = tables.coverage().unlistedSinceMillis();
            page.accounts().forEach(each -> tables.coverage().markUnreconciled(each, sinceMillis));
          });
      from = page.next();
    }
    return true;
  }

  private void reconcile(List<String> accounts, EscrowClient site) throws InterruptedException {
    long position = archive.call(tables -> tables.events().lastPosition());
    Map<String, Reply> balances = Balances.read(site, accounts);
    if (!sources.catchUp(Duration.ofMinutes(1))) {
      return;
    }
    archive.change(tables -> adjustThoseIdleSince(position, tables, balances));
  }

  /** The balances were read after the archive had reached that position. */
  static void adjustThoseIdleSince(long position, Tables tables, Map<String, Reply> balances) {
    Set<String> busy = tables.events().accountsAfter(position);
    tables.events().addToTotals();
    balances.forEach(
        (account, reply) -> {
          if (reply instanceof Reply.Balance balance && !busy.contains(account)) {
            adjust(tables, account, balance);
          }
        });
  }

  /**
   * An adjustment is dated at the archive's {@code through}, so it changes no complete statement.
   */
  static void adjust(Tables tables, String account, Reply.Balance balance) {
    long units = balance.remaining() - tables.events().totalOf(account);
    long lostCredits = tables.events().notePurchased(account, balance.purchased());
    tables.lots().allowForLostDebits(account, lostCredits - units);
    if (units != 0) {
      Instant time = Instant.ofEpochMilli(tables.coverage().throughMillis());
      tables.append(
          List.of(new Event("", 0, time, Event.Type.ADJUSTMENT, account, "", "", units, 0)));
    }
    tables.coverage().markReconciled(account);
  }
}
