package dev.escrow.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.core.Answer.No;
import dev.escrow.core.dedup.ChargeRecord;
import dev.escrow.core.proto.LossesState;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this site's accounts have lost with fenced sites. Nobody can know how much of it those sites
 * spent, so it counts as redeemed, and comes back only as an operator's credit.
 *
 * <p>A write-off is not stored. It is {@link Book#lost}, which follows from the totals: what the
 * fenced sites sold, less their known spending and what the members have had from them. A credit is
 * one of the steward's sales, so it is written off in turn if it is lost with that steward.
 */
final class Losses implements Component {
  /** A page is read on the node's one thread, while callers wait. */
  private static final int PAGE_ACCOUNTS = 5_000;

  private final Site site;
  private final Holdings holdings;
  private final Books books;
  private final Names names;
  private final Handover handover;
  private final TotalsSweep sweep;
  private final UncopiedSpending uncopied;

  /** For each duplicate of a fenced payer, how much is written off. A match may come again. */
  private Table duplicates = new Table();

  // The slots of those duplicates, and the latest of their generations.
  private int duplicatesSlots;
  private long duplicatesGeneration;

  Losses(
      Site site,
      Holdings holdings,
      Books books,
      Names names,
      Handover handover,
      TotalsSweep sweep,
      UncopiedSpending uncopied) {
    this.site = site;
    this.holdings = holdings;
    this.books = books;
    this.names = names;
    this.handover = handover;
    this.sweep = sweep;
    this.uncopied = uncopied;
  }

  /**
   * Whether the slot's books have all that any member knows of the fenced sites. Until then a
   * write-off may be too large or too small. From then on, it can only grow.
   */
  private boolean isCounted(int slot) {
    return site.reconfiguration.isComplete(slot) && handover.isReceived();
  }

  private boolean isFinal(int slot) {
    return isCounted(slot) && site.comparisons.isRecovered(slot) && !uncopied.hasOfFenced(slot);
  }

  /** Whether the write-offs of all this site's accounts are final. */
  boolean areFinal() {
    for (int rest = site.topology.slotsOf(site.self); rest != 0; rest &= rest - 1) {
      if (!isFinal(Integer.numberOfTrailingZeros(rest))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Writes off the duplicates that fenced payers can no longer take back, and their spending whose
   * IDs are lost.
   */
  void advance() {
    uncopied.dropCopied();
    if (site.topology.roster().fenced() == 0) {
      return;
    }
    for (int rest = site.topology.slotsOf(site.self); rest != 0; rest &= rest - 1) {
      int slot = Integer.numberOfTrailingZeros(rest);
      if (isCounted(slot)) {
        books.voids.takeDueToFenced(slot, this::writeOff);
        if (site.comparisons.isRecovered(slot)) {
          writeOffUncopied(slot);
        }
      }
    }
    int settled =
        site.topology.slotsWhere(slot -> site.generations.settled(slot) >= duplicatesGeneration);
    if (duplicatesSlots != 0 && (duplicatesSlots & ~settled) == 0) {
      duplicates = new Table();
      duplicatesSlots = 0;
    }
  }

  private void writeOffUncopied(int slot) {
    for (int rest = site.topology.roster().fenced(); rest != 0; rest &= rest - 1) {
      int payer = Integer.numberOfTrailingZeros(rest);
      uncopied.takeLost(slot, payer, (account, units) -> add(books.read(account), payer, units));
    }
  }

  private void add(Book book, int payer, long units) {
    book.learn(payer, new Totals(0, 0, 0, 0, book.totals(payer).writtenOff() + units));
    sweep.noteChange(book);
  }

  /** A charge beyond its payer's known totals counts as unspent, and so is written off already. */
  private void writeOff(ChargeRecord charge, long upTo) {
    Book book = books.read(charge.account());
    Totals known = book.totals(charge.payer());
    if (charge.position() > known.position()) {
      return;
    }
    Key id = charge.id();
    Table.Row row =
        duplicates.findOrAdd(new Key(id.high() + charge.payer(), id.low() + charge.position()));
    long more = upTo - row.get(0);
    if (more > 0) {
      row.set(0, upTo);
      duplicatesSlots |= 1 << site.topology.slotOf(charge.account());
      duplicatesGeneration = Math.max(duplicatesGeneration, charge.generation());
      add(book, charge.payer(), more);
    }
  }

  long credited(Key account) {
    return books.read(account).row.get(Book.CREDITED);
  }

  long addedBy(Request.Credit order) {
    return Math.max(0, order.totalUnits() - credited(order.account()));
  }

  /** Why the account's credits must not rise to this total, or null if they may. */
  @Nullable No objectionTo(Request.Credit order) {
    int slot = site.topology.slotOf(order.account());
    Book book = books.read(order.account());
    if (!isCounted(slot)) {
      return No.UNDECIDED; // A member may yet tell of a lost steward's credit.
    }
    if (addedBy(order) > 0 && order.totalUnits() > book.lost()) {
      return isFinal(slot) ? No.NOT_WRITTEN_OFF : No.UNDECIDED;
    }
    return book.purchased() > Units.MAX - addedBy(order) ? No.ACCOUNT_FULL : null;
  }

  Loss.Page writtenOff(long from) {
    List<Loss> losses =
        namesFrom(from, site.self)
            .filter(name -> isCounted(site.topology.slotOf(name.account())))
            .map(
                name ->
                    new Loss(
                        name.text(), books.read(name.account()).lost(), credited(name.account())))
            .filter(loss -> loss.units() > 0)
            .toList();
    return new Loss.Page(losses, List.of(), next(from, names.size()));
  }

  /**
   * A steward knows what the holder has of its accounts. For the holder's own accounts, its heir
   * gives its totals, and every site takes off what it has had from it.
   */
  Loss.Page lastHeldAt(int holder, long from) {
    List<Loss> losses =
        namesFrom(from, site.self)
            .map(
                name -> {
                  Book book = books.read(name.account());
                  return new Loss(name.text(), Math.min(book.out(holder), book.remainder()), 0);
                })
            .filter(loss -> loss.units() > 0)
            .toList();
    Stream<Loss.Part> inTotals =
        namesFrom(site.topology.heirOf(holder) == site.self ? from : names.size(), holder)
            .map(
                name ->
                    new Loss.Part(
                        name.account(),
                        name.text(),
                        books.read(name.account()).totals(holder).unspent()));
    Stream<Loss.Part> inTransfers =
        page(from, holdings.table.size())
            .mapToObj(row -> holdings.table.key((int) row))
            .filter(account -> site.topology.stewardOf(account) == holder)
            .map(account -> new Loss.Part(account, null, -holdings.netFrom(account, 1 << holder)));
    return new Loss.Page(
        losses,
        Stream.concat(inTotals, inTransfers).toList(),
        next(from, Math.max(names.size(), holdings.table.size())));
  }

  /** That steward's accounts among one page of the names. */
  private Stream<Names.Name> namesFrom(long from, int steward) {
    return page(from, names.size())
        .mapToObj(names::get)
        .filter(name -> site.topology.stewardOf(name.account()) == steward);
  }

  private static LongStream page(long from, long size) {
    return LongStream.range(from, size).limit(PAGE_ACCOUNTS);
  }

  private static long next(long from, long size) {
    return size - from > PAGE_ACCOUNTS ? from + PAGE_ACCOUNTS : Loss.Page.END;
  }

  @Override
  public boolean wantsTicks() {
    return site.topology.roster().fenced() != 0 && !areFinal();
  }

  @Override
  public List<Table> tables() {
    return List.of(duplicates);
  }

  @Override
  public LossesState save() {
    return LossesState.newBuilder()
        .setDuplicatesSlots(duplicatesSlots)
        .setDuplicatesGeneration(duplicatesGeneration)
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    LossesState state = LossesState.parseFrom(saved);
    duplicatesSlots = state.getDuplicatesSlots();
    duplicatesGeneration = state.getDuplicatesGeneration();
  }
}
