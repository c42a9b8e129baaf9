package dev.escrow.core;

import dev.escrow.core.Table.Row;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Placement} remembers of the accounts that are in use. There are two generations, and
 * writing moves a row to the younger. So an account that falls idle is forgotten with the older
 * one, without ever being visited. Losing its notes can only cost it time.
 */
final class Notes {
  private static final long GENERATION_MILLIS = 6 * 60 * 60 * 1000;
  private static final int GENERATION_ROWS = 500_000;
  private static final int MAX_SIGHTINGS = 4096;

  Table young;
  Table old;

  private final int words;
  private final long[] sightings;
  private long youngRows;
  private long turnedMillis;

  Notes(int sites, int words) {
    sightings = new long[sites];
    this.words = words;
    young = new Table(words);
    old = new Table(words);
  }

  long @Nullable [] read(Key account) {
    Row row = young.find(account);
    if (row == null) {
      row = old.find(account);
    }
    return row == null ? null : Arrays.copyOfRange(row.words(), row.offset(), row.offset() + words);
  }

  void write(Key account, long[] notes) {
    Row row = young.find(account);
    if (row == null) {
      row = young.findOrAdd(account);
      youngRows++;
    }
    System.arraycopy(notes, 0, row.words(), row.offset(), words);
  }

  void sighted(int site) {
    if (++sightings[site] > MAX_SIGHTINGS) {
      Arrays.setAll(sightings, each -> sightings[each] / 2);
    }
  }

  long sightings(int site) {
    return sightings[site];
  }

  void advance(long nowMillis) {
    if (youngRows >= GENERATION_ROWS || nowMillis - turnedMillis >= GENERATION_MILLIS) {
      old = young;
      young = new Table(words);
      youngRows = 0;
      turnedMillis = nowMillis;
    }
  }

  void save(Encoder out) {
    out.count(youngRows).count(turnedMillis);
    Arrays.stream(sightings).forEach(out::count);
  }

  void load(Decoder in) {
    youngRows = in.count();
    turnedMillis = in.count();
    Arrays.setAll(sightings, _ -> in.count());
  }
}
