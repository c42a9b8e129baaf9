package dev.escrow.archive;

import dev.escrow.archive.Catalogue.Slice;
import dev.escrow.archive.Catalogue.Span;
import dev.escrow.archive.FileChecks.Piece;
import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Cuts a {@link Scan} into ranges of accounts with about as many rows each, which leave no account
 * out. It goes by where the files' groups of rows end, and opens a file only once it has come to
 * it. A range can have more rows by one group of each run, and by those of its last account.
 */
final class AccountRanges implements Iterator<Scan> {
  private final Scan whole;
  private final long rowsPerRange;
  private final Queue<Slice> unopened =
      new PriorityQueue<>(Comparator.comparing(slice -> slice.span().firstAccount()));
  private final Queue<Piece> groups =
      new PriorityQueue<>(Comparator.comparing(group -> group.accounts().lastAccount()));
  private String first;

  AccountRanges(Scan whole, long rowsPerRange) {
    this.whole = whole;
    this.rowsPerRange = rowsPerRange;
    unopened.addAll(whole.slices());
    first = whole.span().firstAccount();
  }

  @Override
  public boolean hasNext() {
    return first.compareTo(whole.span().lastAccount()) <= 0;
  }

  @Override
  public Scan next() {
    Span all = whole.span();
    var range = new Span(first, lastOfRange(), all.firstMillis(), all.lastMillis());
    first = Span.after(range.lastAccount());
    return whole.within(range);
  }

  private String lastOfRange() {
    String end = whole.span().lastAccount();
    for (long rows = 0; openFiles(); ) {
      Piece group = groups.remove();
      String last = group.accounts().lastAccount();
      if (last.compareTo(end) >= 0) {
        break;
      }
      rows += last.compareTo(first) < 0 ? 0 : group.rows();
      if (rows >= rowsPerRange) {
        return last;
      }
    }
    return end;
  }

  /** Opens those that may have the next group to end, and returns whether there is one. */
  private boolean openFiles() {
    while (!unopened.isEmpty() && (groups.isEmpty() || beginsInTime(unopened.element()))) {
      whole.folder().checks().piecesOf(unopened.remove().file()).stream()
          .filter(piece -> piece.rows() > 0)
          .forEach(groups::add);
    }
    return !groups.isEmpty();
  }

  private boolean beginsInTime(Slice slice) {
    return slice.span().firstAccount().compareTo(groups.element().accounts().lastAccount()) <= 0;
  }
}
