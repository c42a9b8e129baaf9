package dev.escrow.store;

import static java.util.Comparator.comparingLong;

import dev.escrow.core.Charge;
import dev.escrow.core.IdKind;
import dev.escrow.ledger.proto.ExportRow;
import dev.escrow.ledger.proto.ExportRow.TimedId;
import dev.escrow.ledger.proto.KeyProto;
import dev.escrow.ledger.proto.SiteExport;
import dev.escrow.ledger.proto.TimedIdsState;
import dev.escrow.server.migrate.OfflineLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Exports the IDs that expire by time, in the order of their seconds.
 *
 * <p>The old store does not tell a minted ID from an own ID or a note. So every redemption's record
 * that names this site is exported as a minted ID. No minted ID has the keys of the others, so they
 * only take room until they expire.
 */
public final class StoreExporter {
  /** So many records are sorted at once. Each takes under 100 bytes. */
  private static final long SORTED_AT_ONCE = Runtime.getRuntime().maxMemory() / 400;

  private record Row(long high, int low, Charge charge) {}

  private final Store store;
  private final OfflineLoop loop;
  private final Consumer<ExportRow.Builder> out;

  public StoreExporter(Store store, OfflineLoop loop, Consumer<ExportRow.Builder> out) {
    this.store = store;
    this.loop = loop;
    this.out = out;
  }

  public void export(SiteExport site) throws InterruptedException {
    for (Run run : runsOf(IdKind.REDEMPTION)) {
      export(
          run,
          charge -> charge.site() == site.getSelf() && stillAnswers(site.getMintedIds(), charge),
          id -> out.accept(ExportRow.newBuilder().setMintedId(id)));
    }
    for (Run run : runsOf(IdKind.PURCHASE)) {
      export(
          run,
          charge -> stillAnswers(site.getPurchaseIds(), charge),
          id -> out.accept(ExportRow.newBuilder().setPurchaseId(id)));
    }
  }

  /** The oldest comes first. No merge replaces them while the loop stands still. */
  private List<Run> runsOf(IdKind kind) throws InterruptedException {
    var snapshot = new CompletableFuture<Charges.Snapshot>();
    ((Charges) store.shelf().charges(kind)).snapshot(snapshot::complete);
    loop.runWhile(() -> !snapshot.isDone());
    return snapshot.join().runs();
  }

  private static boolean stillAnswers(TimedIdsState ids, Charge charge) {
    return charge.second() >= ids.getEndedSecond()
        || ids.getEarly().getBatchesList().stream()
            .map(batch -> batch.getChargedSeconds())
            .anyMatch(
                span -> span.getFirst() <= charge.second() && charge.second() <= span.getLast());
  }

  /** A run is sorted by key, so it is read once for each stretch of seconds that fits in memory. */
  private static void export(Run run, Predicate<Charge> wanted, Consumer<TimedId.Builder> taker) {
    long firstSecond = run.extent().firstSecond();
    int[] counts = new int[Math.toIntExact(run.extent().lastSecond() - firstSecond + 1)];
    for (Cursor cursor = run.cursor(); cursor.advance(); ) {
      Charge charge = Cursor.charge(cursor.units, cursor.stamp);
      counts[(int) (charge.second() - firstSecond)] += wanted.test(charge) ? 1 : 0;
    }
    for (int next = 0; next < counts.length; ) {
      long from = firstSecond + next;
      for (long rows = 0; next < counts.length && rows < SORTED_AT_ONCE; next++) {
        rows += counts[next];
      }
      long end = firstSecond + next;
      exportSorted(run, wanted.and(each -> each.second() >= from && each.second() < end), taker);
    }
  }

  private static void exportSorted(
      Run run, Predicate<Charge> wanted, Consumer<TimedId.Builder> taker) {
    List<Row> rows = new ArrayList<>();
    for (Cursor cursor = run.cursor(); cursor.advance(); ) {
      Charge charge = Cursor.charge(cursor.units, cursor.stamp);
      if (wanted.test(charge)) {
        rows.add(new Row(cursor.high, cursor.low, charge));
      }
    }
    rows.sort(comparingLong(row -> row.charge.second()));
    for (Row row : rows) {
      taker.accept(
          TimedId.newBuilder()
              .setId(KeyProto.newBuilder().setHigh(row.high).setLow(row.low))
              .setUnits(row.charge.units())
              .setSite(row.charge.site())
              .setSecond(row.charge.second()));
    }
  }
}
