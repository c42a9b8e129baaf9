package dev.escrow.archive;

import dev.escrow.api.Event;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Some events, made ready for the archive by the thread that has read them. The writer then has
 * almost nothing to do for a redemption, and its objects die young.
 */
final class Batch {
  /** An event that is no redemption, and its place in the batch. */
  record Notable(int index, Event event) {}

  private final Lines lines;
  private final int[] lineEnds;
  private final EventColumns columns;
  private final List<Notable> notables = new ArrayList<>();
  private final Map<String, LongSummaryStatistics> seqsBySite = new HashMap<>();
  private final List<String> accounts = new ArrayList<>();

  // By an account's place in that list. Arrays cost the collector far less than objects would.
  private final long[] purchased;
  private final long[] remaining;
  private final int[] lastIndexes;

  Batch(List<Event> events) {
    lines = new Lines(events.size());
    lineEnds = new int[events.size()];
    purchased = new long[events.size()];
    remaining = new long[events.size()];
    lastIndexes = new int[events.size()];
    var links = new int[events.size()];
    var numbers = new Object2IntOpenHashMap<String>(events.size());
    int index = 0;
    for (Event event : events) {
      lines.addStart(event);
      lineEnds[index] = lines.size();
      int number = numbers.getOrDefault(event.account(), accounts.size());
      if (number == accounts.size()) {
        numbers.put(event.account(), number);
        accounts.add(event.account());
        lastIndexes[number] = ~number;
      }
      links[index] = lastIndexes[number];
      lastIndexes[number] = index;
      Totals.Sum sum = Totals.Sum.of(event);
      purchased[number] += sum.purchased();
      remaining[number] += sum.remaining();
      seqsBySite
          .computeIfAbsent(event.site(), _ -> new LongSummaryStatistics())
          .accept(event.seq());
      if (event.type() != Event.Type.REDEMPTION) {
        notables.add(new Notable(index, event));
      }
      index++;
    }
    columns = new EventColumns(events, links);
  }

  int size() {
    return columns.size();
  }

  void addLine(int index, long position, boolean undoesWithdrawal, Lines out) {
    int start = index == 0 ? 0 : lineEnds[index - 1];
    out.addWhole(lines, start, lineEnds[index], position, undoesWithdrawal);
  }

  EventColumns columns() {
    return columns;
  }

  List<Notable> notables() {
    return notables;
  }

  /** Each has its place in this list as its number. */
  List<String> accounts() {
    return accounts;
  }

  Totals.Sum sumOf(int number) {
    return new Totals.Sum(purchased[number], remaining[number]);
  }

  /** The place of that account's last event. */
  int lastIndexOf(int number) {
    return lastIndexes[number];
  }

  Map<String, LongSummaryStatistics> seqsBySite() {
    return seqsBySite;
  }
}
