package dev.escrow.node.dedup;

import dev.escrow.ledger.dedup.IndexInput;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.Watermarks;
import dev.escrow.ledger.model.ChargeRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The replicas' reports on their way into the log. All of a slot's replicas report the same work,
 * so a report is dropped unless it adds to what is logged or proposed. That is safe, since a
 * replica repeats what the log still lacks at each poll.
 */
final class PendingReports {
  private record Author(int slot, int node) {}

  private final IndexInput input;
  private final SequencedMap<Author, IndexReport> latest = new LinkedHashMap<>();
  private final ArrayDeque<IndexReport> proposed = new ArrayDeque<>();

  PendingReports(IndexInput input) {
    this.input = input;
  }

  void offer(int node, IndexReport report) {
    if (isNews(report)) {
      latest.putFirst(new Author(report.slot(), node), report);
    }
  }

  boolean isEmpty() {
    return latest.isEmpty();
  }

  /** Whether some slot's reports so far speak for only some of its ranges. */
  boolean awaitsSlices() {
    int[] rangesBySlot = new int[input.topology().slots()];
    for (IndexReport report : latest.values()) {
      rangesBySlot[report.slot()] |= report.ranges();
    }
    for (int ranges : rangesBySlot) {
      if (ranges != 0 && ranges != ChargeRecord.ALL_RANGES) {
        return true;
      }
    }
    return false;
  }

  /** Takes those for the next entry. The newest goes first, since it usually covers the others. */
  List<IndexReport> take() {
    List<IndexReport> taken = new ArrayList<>();
    for (IndexReport report : latest.values()) {
      if (isNews(report)) {
        taken.add(report);
        proposed.add(report);
      }
    }
    latest.clear();
    return taken;
  }

  void applied(List<IndexReport> reports) {
    reports.forEach(_ -> proposed.remove());
  }

  private boolean isNews(IndexReport report) {
    if (report.ranges() == 0 || report.recount() != null) {
      return !proposed.contains(report); // No watermarks stand for what it brings.
    }
    int advanced =
        report
            .watermarks()
            .rangesAdvanced(
                range -> expected(report.slot(), range), input.topology().configuration());
    return (advanced & report.ranges()) != 0;
  }

  /** The range's watermarks once the entries in flight have been applied. */
  private Watermarks expected(int slot, int range) {
    for (IndexReport report : proposed.reversed()) {
      if (report.slot() == slot && Bits.has(report.ranges(), range)) {
        return report.watermarks();
      }
    }
    return input.logged(slot, range);
  }
}
