package dev.escrow.ledger.billing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.RefundMarker;
import dev.escrow.ledger.model.Message.RefundMarker.Hop;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.RefundPromisesState;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.Table;
import java.util.List;
import java.util.function.Consumer;

/**
 * The refunds that this site has acknowledged although some member had not applied them.
 *
 * <p>After a heal, a barrier or a poll can reach that member ahead of the order. So this site
 * reports the units as <em>promised</em>, and the steward neither refuses them nor calls a balance
 * complete. The promise ends when a {@link RefundMarker} has followed the orders to the member,
 * followed its report to the steward, and come back. See journal/refunds-after-a-fence.md.
 */
public final class RefundPromises implements Component {
  private static final int ACCOUNTS_PER_ENTRY = 2_000;

  /** All that has ever been promised for the account. It may wrap round. */
  private static final int TOTAL = 0;

  /** The members whose markers have not caught up with that total, a bit each. */
  private static final int BEHIND = 1;

  /** From here on, the total that each of those members has reached. */
  private static final int REACHED = 2;

  private final LedgerContext site;
  private final Holdings holdings;
  private final Consumer<Key> onPaid;
  private final Table table = new Table();
  private int uncutSites;
  private int unvisitedAccounts;

  /**
   * @param onPaid told at the steward of an account whose promised refunds its book now includes
   */
  public RefundPromises(LedgerContext site, Holdings holdings, Consumer<Key> onPaid) {
    this.site = site;
    this.holdings = holdings;
    this.onPaid = onPaid;
  }

  /** Any of those members may have a charge that comes before the known ones. */
  void add(Key account, long units, int members) {
    Table.Row row = table.findOrAdd(account);
    for (int rest = members & ~(int) row.get(BEHIND); rest != 0; rest &= rest - 1) {
      row.set(REACHED + Integer.numberOfTrailingZeros(rest), row.get(TOTAL));
    }
    row.set(TOTAL, row.get(TOTAL) + units);
    row.set(BEHIND, row.get(BEHIND) | members);
    visit(account);
  }

  private void visit(Key account) {
    Table.Row row = table.findOrBlank(account);
    for (int rest = (int) row.get(BEHIND) & site.uncutSites(); rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      site.sendInBulk(
          1 << member, new RefundMarker(account, site.self, member, row.get(TOTAL), Hop.TO_MEMBER));
    }
    if (row.get(BEHIND) != 0) {
      restate(account, row);
    }
  }

  private void restate(Key account, Table.Row row) {
    row.set(BEHIND, row.get(BEHIND) & site.others());
    long most = 0;
    for (int rest = (int) row.get(BEHIND); rest != 0; rest &= rest - 1) {
      long units = row.get(TOTAL) - row.get(REACHED + Integer.numberOfTrailingZeros(rest));
      most = Math.max(most, units < 0 ? Units.MAX : Math.min(units, Units.MAX));
    }
    holdings.setPromised(account, most);
  }

  public void onMarker(RefundMarker marker) {
    Key account = marker.account();
    switch (marker.hop()) {
      case TO_MEMBER -> {
        holdings.report(account);
        site.send(site.topology.stewardOf(account), marker.on(Hop.TO_STEWARD));
      }
      case TO_STEWARD -> {
        onPaid.accept(account);
        site.send(marker.origin(), marker.on(Hop.TO_ORIGIN));
      }
      case TO_ORIGIN -> onReturned(marker);
    }
  }

  /** A marker that went through an earlier steward may come late. */
  private void onReturned(RefundMarker marker) {
    Table.Row row = table.findOrAdd(marker.account());
    if (marker.total() - row.get(REACHED + marker.member()) > 0) {
      row.set(REACHED + marker.member(), marker.total());
    }
    if (marker.total() == row.get(TOTAL)) {
      row.set(BEHIND, row.get(BEHIND) & ~(1 << marker.member()));
    }
    restate(marker.account(), row);
  }

  /** A marker may have been lost with a steward. */
  @Override
  public void onReconfigured(Topology before) {
    unvisitedAccounts = table.size();
    advance();
  }

  /** After a heal each account gets one marker, however many refunds the cut has left. */
  void advance() {
    if ((site.uncutSites() & ~uncutSites) != 0) {
      unvisitedAccounts = table.size();
    }
    uncutSites = site.uncutSites();
    for (int end = Math.max(0, unvisitedAccounts - ACCOUNTS_PER_ENTRY); unvisitedAccounts > end; ) {
      visit(table.key(--unvisitedAccounts));
    }
  }

  @Override
  public boolean wantsTicks() {
    return unvisitedAccounts > 0;
  }

  @Override
  public List<Table> tables() {
    return List.of(table);
  }

  @Override
  public RefundPromisesState save() {
    return RefundPromisesState.newBuilder()
        .setUncutSites(uncutSites)
        .setUnvisitedAccounts(unvisitedAccounts)
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = RefundPromisesState.parseFrom(saved);
    uncutSites = state.getUncutSites();
    unvisitedAccounts = state.getUnvisitedAccounts();
  }
}
