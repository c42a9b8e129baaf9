package dev.escrow.ledger.steward;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.BooksState;
import dev.escrow.ledger.state.Table;
import dev.escrow.ledger.state.Table.Row;
import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Placement} remembers of the accounts that are in use. There are two generations, and
 * writing moves a row to the younger. So an account that falls idle is forgotten with the older
 * one, without ever being visited. Losing its notes can only cost it time.
 */
public final class Notes {
  private static final long GENERATION_MILLIS = 6 * 60 * 60 * 1000;
  private static final int GENERATION_ROWS = 500_000;
  private static final int MAX_SIGHTINGS = 4096;

  Table young;
  Table old;

  private final long[] sightings = new long[Topology.MAX_SITES];
  private final IntSupplier words;
  private long[] common = {};
  private long turnedMillis;

  public Notes(IntSupplier words) {
    this.words = words;
    young = new Table();
    old = new Table();
  }

  void expect(int prefix) {
    young.expect(prefix);
    old.expect(prefix);
  }

  public long @Nullable [] read(Key account) {
    Row row = young.find(account);
    if (row == null) {
      row = old.find(account);
    }
    if (row == null) {
      return null;
    }
    long[] notes = new long[words.getAsInt()];
    for (int word = 0; word < notes.length; word++) {
      notes[word] = row.get(word);
    }
    return notes;
  }

  public void write(Key account, long[] notes) {
    Row row = young.findOrAdd(account);
    for (int word = 0; word < notes.length; word++) {
      row.set(word, notes[word]);
    }
  }

  void sighted(int site) {
    if (++sightings[site] > MAX_SIGHTINGS) {
      Arrays.setAll(sightings, each -> sightings[each] / 2);
    }
  }

  long sightings(int site) {
    return sightings[site];
  }

  long common(int word) {
    return word < common.length ? common[word] : 0;
  }

  void setCommon(int word, long value) {
    if (word >= common.length) {
      common = Arrays.copyOf(common, word + 1);
    }
    common[word] = value;
  }

  public void advance(long nowMillis) {
    if (young.size() >= GENERATION_ROWS || nowMillis - turnedMillis >= GENERATION_MILLIS) {
      old = young;
      young = new Table();
      turnedMillis = nowMillis;
    }
  }

  void save(BooksState.Builder state) {
    state.setNotesTurnedMillis(turnedMillis);
    Arrays.stream(sightings).forEach(state::addSightings);
    Arrays.stream(common).forEach(state::addCommonNotes);
  }

  void load(BooksState state) {
    turnedMillis = state.getNotesTurnedMillis();
    Arrays.setAll(sightings, state::getSightings);
    common = state.getCommonNotesList().stream().mapToLong(Long::longValue).toArray();
  }
}
