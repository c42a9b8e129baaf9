package dev.escrow.ledger.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.RecountInput;
import dev.escrow.ledger.dedup.RecountPage;
import dev.escrow.ledger.dedup.RecountPage.Sum;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.proto.RecountState;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.Table;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Books;
import dev.escrow.ledger.steward.Voids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Makes fenced sites' own-ID spending agree with those of their charges that have survived.
 *
 * <p>A lost site's totals and its stream end at different moments, and only the stream says which
 * IDs replay. So the steward first {@linkplain #rewind rewinds} the totals to the settled
 * generations, in which the two agree. Its index then reports the charges beyond that, and each
 * counts as spent but for what an earlier charge of its ID has paid. {@link OldSpending} counts
 * even if its charges are gone.
 *
 * <p>The result is ordinary totals, so any change of the configuration simply starts this again.
 */
public final class Recount implements Component, RecountInput {
  private final LedgerContext site;
  private final Books books;
  private final TotalsSweep sweep;

  /** Whether every book has been rewound under the present configuration. */
  private boolean rewound;

  /** By slot, what its index has reported since then. */
  private final GatheredSums[] gathered;

  /** The slots whose books have taken all of those sums. */
  private int finishedSlots;

  /**
   * By slot, where every charge lies for which a lost site may have taken a duplicate back. If the
   * index missed one, that duplicate would count as spent.
   */
  private final Positions[] leastCursors;

  /** For each duplicate of a fenced payer, how much has been taken off. A match may come again. */
  private Table duplicates = new Table();

  /** By account, payer and generation, the units of the duplicates that came ahead of their sum. */
  private Table aheadOfSums = new Table();

  /**
   * By account, how far the fenced sites' totals exceeded their sales before they were rewound, and
   * then their {@link OldSpending}.
   */
  private final Table overdrafts = new Table();

  /** The latest generation of any duplicate that has been taken off. */
  private long duplicatesGeneration;

  public Recount(LedgerContext site, Books books, TotalsSweep sweep) {
    this.site = site;
    this.books = books;
    this.sweep = sweep;
    leastCursors = new Positions[site.topology.slots()];
    Arrays.fill(leastCursors, Positions.START);
    gathered = new GatheredSums[site.topology.slots()];
    Arrays.setAll(gathered, _ -> new GatheredSums());
  }

  @Override
  public void onReconfigured(Topology before) {
    rewound = false;
    finishedSlots = 0;
    Arrays.setAll(gathered, _ -> new GatheredSums());
    forgetDuplicates();
  }

  private void forgetDuplicates() {
    duplicates = new Table();
    aheadOfSums = new Table();
    duplicatesGeneration = 0;
  }

  private int fenced() {
    return site.topology.roster().fenced();
  }

  boolean isFinished(int slot) {
    return fenced() == 0 || (finishedSlots >> slot & 1) != 0;
  }

  public boolean awaitsIndex(int slot, int ranges) {
    return rewound
        && !isFinished(slot)
        && site.topology.stewardOfSlot(slot) == site.self
        && (gathered[slot].unfinishedRanges() & ranges) != 0;
  }

  /** The book must have all that any member knows of the fenced sites. */
  void rewind(Key account) {
    int slot = site.topology.slotOf(account);
    if (site.topology.stewardOfSlot(slot) != site.self) {
      return;
    }
    Book book = books.read(account);
    long overdraft = book.unrecordedRefunds() - book.lost();
    if (overdraft > overdrafts.findOrBlank(account).get(0)) {
      overdrafts.findOrAdd(account).set(0, overdraft);
    }
    for (int payer = 0; payer < book.sites(); payer++) {
      if (!site.topology.roster().isFenced(payer)) {
        leastCursors[slot] = leastCursors[slot].raised(payer, book.position(payer));
      } else {
        rewind(book, payer, slot);
      }
    }
    enterForgottenSales(book);
  }

  private void rewind(Book book, int payer, int slot) {
    Totals totals = book.totals(payer);
    if (site.upgrade.active() >= ProtocolVersion.FOURTH) {
      long lastOld = site.generations.current() - ChargeRecord.WINDOW;
      if (totals.unsettledUnitsThrough(lastOld) > 0) {
        var _ = overdrafts.findOrAdd(book.account);
      }
      OldSpending old = oldSpending(book.account, payer);
      old.begin(totals, lastOld);
      if (old.isMissing()) {
        var _ = gathered[slot].open(book.account, payer, old.last());
      }
    }
    if (!totals.unsettled().isEmpty()) {
      replace(book, payer, totals.rewound(oldestRecounted(slot)));
    }
  }

  private OldSpending oldSpending(Key account, int payer) {
    return new OldSpending(overdrafts.findOrBlank(account), payer);
  }

  /**
   * An earlier steward may have settled generations that this one has not heard of. A payer's
   * totals leave those out, so their charges would be counted twice.
   */
  private long oldestRecounted(int slot) {
    boolean isFirstSteward =
        site.topology.stewards().get(slot) == site.self
            && (site.topology.movedSlots() >> slot & 1) == 0;
    return isFirstSteward && site.upgrade.active() >= ProtocolVersion.SECOND
        ? site.generations.settled(slot) + 1
        : Long.MAX_VALUE;
  }

  /** Follows the last {@link #rewind}. */
  void askIndexes() {
    rewound = true;
    Arrays.setAll(
        leastCursors,
        slot ->
            Positions.byPayer(
                payer ->
                    Math.max(
                        leastCursors[slot].of(payer), site.comparisons.watermark(slot, payer))));
  }

  @Override
  public Positions leastCursors(int slot) {
    return leastCursors[slot];
  }

  @Override
  public boolean lacks(Match duplicate) {
    return notTakenOff(duplicate.later(), Voids.unitsOf(duplicate)) > 0;
  }

  @Override
  public boolean lacks(Sum sum) {
    return sum.first() > countedThrough(sum.account(), sum.payer())
        && gathered[site.topology.slotOf(sum.account())].lacks(sum);
  }

  /** An account of which no member knows has no write-off to lower. */
  @Override
  public long countedThrough(Key account, int payer) {
    return books.table.find(account) == null || !site.topology.roster().isFenced(payer)
        ? Long.MAX_VALUE
        : books.read(account).position(payer);
  }

  public void onPage(int slot, RecountPage page) {
    if (awaitsIndex(slot, ChargeRecord.ALL_RANGES)
        && page.configuration().equals(site.topology.configuration())) {
      page.duplicates().forEach(match -> takeOff(match.later(), Voids.unitsOf(match)));
      for (Sum sum : page.sums()) {
        if (lacks(sum)) {
          gathered[slot].add(sum);
        }
      }
      gathered[slot].finish(page.finishedRanges());
    }
  }

  private void countGatheredSums() {
    for (int slot = 0; slot < gathered.length; slot++) {
      if (gathered[slot].unfinishedRanges() == 0 && gathered[slot].handOn(this::count)) {
        finishedSlots |= 1 << slot;
        gathered[slot] = new GatheredSums();
      }
    }
  }

  @Override
  public boolean wantsTicks() {
    return fenced() != 0 && Arrays.stream(gathered).anyMatch(sums -> sums.unfinishedRanges() == 0);
  }

  /**
   * A charge is no proof of a forgotten sale, since it may be the duplicate of one whose every copy
   * is lost. So charges count only as far as the known sales or the payers' own totals cover them.
   */
  private void count(GatheredSums.Total sum) {
    long generation = Position.generation(sum.last());
    long paidBefore = aheadOfSums.findOrBlank(keyOf(sum.account(), sum.payer(), generation)).get(0);
    Book book = books.read(sum.account());
    long covered = Math.max(0, book.lost() + overdrafts.findOrBlank(book.account).get(0));
    long units =
        sum.units() + oldSpending(book.account, sum.payer()).onCounted(generation, sum.units());
    long cost = Math.clamp(units - paidBefore, 0, covered);
    Totals all = book.totals(sum.payer()).plusCharges(units, sum.last());
    replace(book, sum.payer(), all.plusReturned(units - cost, generation));
    enterForgottenSales(book);
  }

  private long notTakenOff(ChargeRecord charge, long upTo) {
    boolean counts =
        site.topology.roster().isFenced(charge.payer())
            && charge.generation()
                > site.generations.settled(site.topology.slotOf(charge.account()));
    return counts ? upTo - duplicates.findOrBlank(keyOf(charge)).get(0) : 0;
  }

  /** Does to a fenced payer's totals what the payer would have done on a void. */
  private void takeOff(ChargeRecord charge, long upTo) {
    long units = notTakenOff(charge, upTo);
    if (units <= 0) {
      return;
    }
    long generation = charge.generation();
    duplicates.findOrAdd(keyOf(charge)).set(0, upTo);
    duplicatesGeneration = Math.max(duplicatesGeneration, generation);
    Book book = books.read(charge.account());
    Totals known = book.totals(charge.payer());
    if (charge.position() > known.position()) {
      aheadOfSums.findOrAdd(keyOf(charge.account(), charge.payer(), generation)).add(0, units);
    } else if (known.isUnsettled(generation)) {
      replace(book, charge.payer(), known.plusReturned(units, generation));
    } else {
      OldSpending old = oldSpending(book.account, charge.payer());
      long counted = old.onDuplicate(charge.position(), units);
      if (counted > 0) {
        replace(book, charge.payer(), known.plusReturned(counted, Position.generation(old.last())));
      }
    }
  }

  private static Key keyOf(ChargeRecord charge) {
    return keyOf(charge.id(), charge.payer(), charge.position());
  }

  static Key keyOf(Key subject, int payer, long number) {
    return new Key(subject.high() + payer, subject.low() + number);
  }

  private void replace(Book book, int payer, Totals totals) {
    book.replace(payer, totals);
    sweep.noteChange(book);
  }

  /**
   * Enters the sales that no member heard of, as far as their rights or charges survive. Otherwise
   * those units would be taken off the write-off of the next site to be lost.
   */
  private void enterForgottenSales(Book book) {
    long units = -book.lost();
    if (units > 0) {
      int seller = Integer.numberOfTrailingZeros(fenced()); // Only the fenced sites' sum matters.
      overdrafts.findOrBlank(book.account).add(0, -units);
      book.learnSold(seller, book.totals(seller).sold() + units);
      site.sendInBulk(site.others(), book.copy(fenced(), ""));
    }
  }

  /**
   * Takes the voids that no payer is left to answer. A member's late charge can still cause one.
   *
   * @param changed takes the accounts whose write-offs those may have raised
   */
  public void advance(Consumer<Key> changed) {
    if (fenced() == 0 || !rewound) {
      return;
    }
    countGatheredSums();
    int slots = site.topology.slotsOf(site.self);
    // Such a void may be for a charge that no index has any more, and so must follow the sums.
    for (int rest = slots & finishedSlots; rest != 0; rest &= rest - 1) {
      books.voids.takeDueToFenced(
          Integer.numberOfTrailingZeros(rest),
          (charge, upTo) -> {
            takeOff(charge, upTo);
            changed.accept(charge.account());
          });
    }
    int settled =
        site.topology.slotsWhere(slot -> site.generations.settled(slot) >= duplicatesGeneration);
    if (duplicates.size() > 0 && (slots & ~settled) == 0) {
      forgetDuplicates();
    }
  }

  @Override
  public List<Table> tables() {
    List<Table> tables = new ArrayList<>(List.of(duplicates, aheadOfSums, overdrafts));
    for (GatheredSums sums : gathered) {
      tables.add(sums.table);
    }
    return tables;
  }

  @Override
  public RecountState save() {
    var state =
        RecountState.newBuilder()
            .setRewound(rewound)
            .setFinishedSlots(finishedSlots)
            .setDuplicatesGeneration(duplicatesGeneration);
    for (Positions cursors : leastCursors) {
      state.addLeastCursorsBuilder().addAllPayers(cursors.toList());
    }
    Arrays.stream(gathered).forEach(sums -> state.addGatherings(sums.save()));
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    RecountState state = RecountState.parseFrom(saved);
    rewound = state.getRewound();
    finishedSlots = state.getFinishedSlots();
    duplicatesGeneration = state.getDuplicatesGeneration();
    for (int slot = 0; slot < state.getLeastCursorsCount(); slot++) {
      leastCursors[slot] = Positions.fromList(state.getLeastCursors(slot).getPayersList());
      gathered[slot].load(state.getGatherings(slot));
    }
  }
}
