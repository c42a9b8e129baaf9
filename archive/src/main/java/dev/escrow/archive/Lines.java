package dev.escrow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.escrow.api.Event;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * Events as lines of text, since DuckDB parses those faster than it takes strings through its
 * driver. The columns that a plain redemption has no use for share one field, which is then empty.
 * See journal/archive-in-parquet.md.
 */
final class Lines {
  private static final int USUAL_LINE_BYTES = 112;
  private static final int MOST_DIGITS = 20;

  private byte[] bytes;
  private int size;
  private boolean hasEscapes;

  Lines(int expectedLines) {
    bytes = new byte[USUAL_LINE_BYTES * expectedLines];
  }

  int size() {
    return size;
  }

  byte[] bytes() {
    return bytes;
  }

  boolean hasEscapes() {
    return hasEscapes;
  }

  void clear() {
    size = 0;
  }

  /** Adds as much of a line as the event alone tells. */
  void addStart(Event event) {
    text(event.site());
    number(event.seq(), '\t');
    number(event.time().toEpochMilli(), '\t');
    text(event.account());
    text(event.id());
    text(event.ref());
    number(event.units(), '\t');
    Instant expiresAt = event.expiresAt();
    Instant heldAt = event.heldAt();
    if (event.type() != Event.Type.REDEMPTION
        || event.refunded() != 0
        || expiresAt != null
        || event.isCapture()) {
      text(event.type().text());
      bytes[size - 1] = ' ';
      number(event.refunded(), ' ');
      number(expiresAt == null ? 0 : expiresAt.toEpochMilli(), ' ');
      number(event.change(), ' ');
      if (event.isCapture()) {
        number(heldAt == null ? 0 : heldAt.toEpochMilli(), ' ');
      }
      size--;
    }
  }

  /**
   * Adds a whole line, whose start is between those offsets of the others. A position is above 0,
   * so its sign can carry the flag.
   */
  void addWhole(Lines starts, int from, int to, long position, boolean undoesWithdrawal) {
    reserve(to - from + 1);
    System.arraycopy(starts.bytes, from, bytes, size, to - from);
    size += to - from;
    bytes[size++] = '\t';
    number(undoesWithdrawal ? -position : position, '\n');
    hasEscapes |= starts.hasEscapes;
  }

  /** As in a URL, if it has any character that a line cannot carry. */
  private void text(String text) {
    if (!tryPlain(text, '%')) {
      hasEscapes = true;
      var _ = tryPlain(URLEncoder.encode(text, UTF_8).replace("+", "%20"), '\t');
    }
  }

  private boolean tryPlain(String text, char forbidden) {
    int length = text.length();
    reserve(length + 1);
    byte[] out = bytes;
    int start = size;
    for (int i = 0; i < length; i++) {
      char c = text.charAt(i);
      if (c < ' ' || c > '~' || c == forbidden) {
        return false;
      }
      out[start + i] = (byte) c;
    }
    out[start + length] = '\t';
    size = start + length + 1;
    return true;
  }

  private void number(long value, char separator) {
    reserve(MOST_DIGITS + 1);
    int first = size + MOST_DIGITS;
    long rest = value;
    do {
      bytes[--first] = (byte) ('0' + Math.abs(rest % 10));
      rest /= 10;
    } while (rest != 0);
    if (value < 0) {
      bytes[--first] = '-';
    }
    int length = size + MOST_DIGITS - first;
    System.arraycopy(bytes, first, bytes, size, length);
    size += length;
    bytes[size++] = (byte) separator;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, size + more + size / 2);
    }
  }

  /** The query that turns whole lines into the rows of a file, which docs/archive.md describes. */
  static String rowsOf(Path lines, boolean hasEscapes) {
    UnaryOperator<String> plain =
        column -> hasEscapes ? "url_decode(%1$s) AS %1$s".formatted(column) : column;
    return """
        SELECT abs(signed) AS position, %s, seq, time_ms, coalesce(rest[1], 'redemption') AS type, %s, %s, %s,
          units, coalesce(rest[2]::BIGINT, 0) AS refunded, coalesce(rest[3]::BIGINT, 0) AS expires_ms,
          coalesce(rest[4]::BIGINT, -units) AS change, rest[5]::BIGINT AS held_ms, signed < 0 AS undoes_withdrawal
        FROM (SELECT *, string_split(odd, ' ') AS rest
          FROM read_csv(%s, auto_detect = false, header = false, hive_partitioning = false,
            delim = '\t', quote = '', escape = '', force_not_null = ['site', 'account', 'id', 'ref'],
            columns = {site: 'TEXT', seq: 'BIGINT', time_ms: 'BIGINT', account: 'TEXT', id: 'TEXT',
              ref: 'TEXT', units: 'BIGINT', odd: 'TEXT', signed: 'BIGINT'})
          ORDER BY account, time_ms, abs(signed))
        """
        .formatted(
            plain.apply("site"),
            plain.apply("account"),
            plain.apply("id"),
            plain.apply("ref"),
            Duck.path(lines));
  }
}
