package dev.escrow.ledger.steward;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.proto.CheckedSpendingState;
import dev.escrow.ledger.proto.CheckedSpendingState.Highest;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.Table;
import dev.escrow.ledger.state.Table.Row;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How much of a site's reported spending the duplicate index has compared.
 *
 * <p>A busy account's latest totals are never checked, since newer ones replace them first. So one
 * older total waits here for the index, beside the last that was checked. Without such a row,
 * unchecked totals count as no spending at all, which can only delay a refusal.
 *
 * <p>Only accounts in use need rows. Writing moves a row to the younger of two tables, and the
 * older is dropped whole once all the totals that it was written for are checked.
 */
public final class CheckedSpending implements Component {
  private static final int CHECKED = 0;
  private static final int WAITING = 1;
  private static final int WAITING_POSITION = 2;

  /**
   * While some member's stream is in an earlier generation, those three stand still. Two more
   * totals then follow the payer's stream alone, each with its position in the next column.
   */
  private static final int READ = 3;

  private static final int UNREAD = 5;

  /** The least time for which a table is the younger. */
  private static final long TURN_MILLIS = 2_000;

  private final LedgerContext site;
  private Table young = new Table();
  private Table old = new Table();
  private long turnedMillis;

  /** By slot and payer, the highest position that a row has been written for. */
  private final long[] highest;

  private long[] highestInOld;

  public CheckedSpending(LedgerContext site) {
    this.site = site;
    highest = new long[site.topology.slots() * Topology.MAX_SITES];
    highestInOld = highest.clone();
  }

  /** The checked part of the spending in the payer's latest totals. */
  long of(Key account, int payer, long spent, long position) {
    int slot = site.topology.slotOf(account);
    if (spent == 0 || site.comparisons.isChecked(slot, payer, position)) {
      return spent;
    }
    Row row = find(keyOf(account, payer));
    boolean waitIsOver = site.comparisons.isChecked(slot, payer, row.get(WAITING_POSITION));
    return row.get(waitIsOver ? WAITING : CHECKED);
  }

  /** The same, but checked only against these members' charges. */
  long among(int members, Key account, int payer, long spent, long position) {
    int slot = site.topology.slotOf(account);
    if (site.comparisons.isCheckedAmong(members, slot, payer, position)) {
      return spent;
    }
    Row row = find(keyOf(account, payer));
    return IntStream.of(READ, UNREAD)
        .filter(total -> site.comparisons.isCheckedAmong(members, slot, payer, row.get(total + 1)))
        .mapToLong(row::get)
        .reduce(of(account, payer, spent, position), Math::max);
  }

  /** Notes that the payer's latest totals are being replaced. */
  void onSpent(Key account, int payer, Totals before, Totals after) {
    int slot = site.topology.slotOf(account);
    if (site.comparisons.isChecked(slot, payer, after.position())) {
      return;
    }
    Key key = keyOf(account, payer);
    long checked = of(account, payer, before.spent(), before.position());
    Row last = find(key);
    boolean stillWaits = last.get(WAITING) > checked;
    long waiting = stillWaits ? last.get(WAITING) : after.spent();
    long waitingPosition = stillWaits ? last.get(WAITING_POSITION) : after.position();

    if (site.upgrade.active() >= ProtocolVersion.SECOND
        && Position.generation(after.position()) > site.comparisons.lowestGeneration(slot)) {
      followStream(key, site.comparisons.watermark(slot, payer), before, after);
    }
    Row row = young.findOrAdd(key);
    row.set(CHECKED, checked);
    row.set(WAITING, waiting);
    row.set(WAITING_POSITION, waitingPosition);
    int stream = streamOf(slot, payer);
    highest[stream] = Math.max(highest[stream], after.position());
  }

  private void followStream(Key key, long watermark, Totals before, Totals after) {
    Row last = find(key);
    Total read = Total.in(last, READ);
    Total unread = Total.in(last, UNREAD);
    if (unread.position() <= watermark) {
      read = before.position() <= watermark ? new Total(before.spent(), before.position()) : unread;
      unread = new Total(after.spent(), after.position());
    }
    Row row = young.findOrAdd(key);
    read.putIn(row, READ);
    unread.putIn(row, UNREAD);
  }

  private record Total(long spent, long position) {
    static Total in(Row row, int column) {
      return new Total(row.get(column), row.get(column + 1));
    }

    void putIn(Row row, int column) {
      row.set(column, spent);
      row.set(column + 1, position);
    }
  }

  private Row find(Key key) {
    Row row = young.find(key);
    return row == null ? old.findOrBlank(key) : row;
  }

  private static Key keyOf(Key account, int payer) {
    return new Key(account.high(), account.low() + payer * 0x9E3779B97F4A7C15L);
  }

  private static int streamOf(int slot, int payer) {
    return slot * Topology.MAX_SITES + payer;
  }

  void dropNeedlessRows() {
    if (young.size() + old.size() > 0
        && site.nowMillis - turnedMillis >= TURN_MILLIS
        && listed(highestInOld).stream().allMatch(this::needsNoRow)) {
      old = young;
      young = new Table();
      highestInOld = highest.clone();
      turnedMillis = site.nowMillis;
    }
  }

  private boolean needsNoRow(Highest each) {
    return site.topology.roster().isFenced(each.getPayer())
        || site.topology.stewardOfSlot(each.getSlot()) != site.self
        || site.comparisons.isChecked(each.getSlot(), each.getPayer(), each.getPosition());
  }

  private static List<Highest> listed(long[] positions) {
    return IntStream.range(0, positions.length)
        .filter(stream -> positions[stream] != 0)
        .mapToObj(
            stream ->
                Highest.newBuilder()
                    .setSlot(stream / Topology.MAX_SITES)
                    .setPayer(stream % Topology.MAX_SITES)
                    .setPosition(positions[stream])
                    .build())
        .toList();
  }

  @Override
  public List<Table> tables() {
    return List.of(young, old);
  }

  @Override
  public CheckedSpendingState save() {
    return CheckedSpendingState.newBuilder()
        .setTurnedMillis(turnedMillis)
        .addAllHighest(listed(highest))
        .addAllHighestInOld(listed(highestInOld))
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = CheckedSpendingState.parseFrom(saved);
    turnedMillis = state.getTurnedMillis();
    fill(highest, state.getHighestList());
    fill(highestInOld, state.getHighestInOldList());
  }

  private static void fill(long[] positions, List<Highest> saved) {
    saved.forEach(
        each -> positions[streamOf(each.getSlot(), each.getPayer())] = each.getPosition());
  }
}
