package dev.escrow.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.model.Key;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableTest {
  @Test
  void aValueOfAnySizeComesBackAndDisturbsNoOther() {
    SplittableRandom random = new SplittableRandom(1);
    long[][] expected = new long[3_000][5];
    Table table = new Table();
    for (int bits = 1; bits <= Long.SIZE; bits++) {
      for (int i = 0; i < 500; i++) {
        int row = random.nextInt(expected.length);
        int column = random.nextInt(5);
        expected[row][column] = random.nextLong() >> (Long.SIZE - bits);
        table.findOrAdd(Sites.key("a" + row)).set(column, expected[row][column]);
      }
      for (int row = 0; row < expected.length; row++) {
        Table.Row found = table.findOrBlank(Sites.key("a" + row));
        assertThat(IntStream.range(0, 5).mapToLong(found::get).toArray()).isEqualTo(expected[row]);
      }
    }
  }

  @Test
  void valuesSurviveTheWideningOfAWholeGroupOfColumns() {
    SplittableRandom random = new SplittableRandom(1);
    long[][] expected = new long[1_500][12];
    Table table = new Table(Widths.inGroupsOf(4).with(2, 0, 3).with(5, 2));
    for (int bits = 1; bits <= Long.SIZE; bits++) {
      for (int i = 0; i < 40; i++) {
        int row = random.nextInt(expected.length);
        int column = random.nextInt(12);
        expected[row][column] = random.nextLong() >> (Long.SIZE - bits);
        table.findOrAdd(Sites.key("a" + row)).set(column, expected[row][column]);
      }
      for (int row = 0; row < expected.length; row++) {
        Table.Row found = table.findOrAdd(Sites.key("a" + row));
        assertThat(IntStream.range(0, 12).mapToLong(found::get).toArray()).isEqualTo(expected[row]);
      }
    }
  }

  @Test
  void theFirstUseOfAListedColumnWidensTheGroupsInUseAndNoOthers() {
    Table table = new Table(Widths.inGroupsOf(3).with(2, 1).with(6, 2));
    for (int i = 0; i < Chunk.ROWS; i++) {
      table.findOrAdd(Sites.key("a" + i)).set(3, 1);
    }
    assertThat(table.rowBytes() / Chunk.ROWS).isEqualTo(2 * Long.BYTES + 1);

    table.findOrAdd(Sites.key("a0")).set(10, 1);

    assertThat(table.rowBytes() / Chunk.ROWS).isEqualTo(2 * Long.BYTES + 1 + 2 * (2 + 6));
  }

  @Test
  void aColumnThatHasHeldOnlyZerosTakesNoRoomInTheRows() {
    Table table = new Table();
    for (int i = 0; i < Chunk.ROWS; i++) {
      Table.Row row = table.findOrAdd(Sites.key("a" + i));
      row.set(100, 1);
      row.set(50, 0);
      row.add(60, 0);
    }

    assertThat(table.rowBytes() / Chunk.ROWS).isEqualTo(2 * Long.BYTES + 1);
  }

  @Test
  void anImageShowsOneMomentThoughTheTableGoesOnChanging() {
    SplittableRandom random = new SplittableRandom(1);
    List<Key> keys =
        IntStream.range(0, 100_000)
            .mapToObj(_ -> new Key(random.nextLong(), random.nextLong()))
            .toList();
    Table table = new Table();
    for (int i = 0; i < keys.size() / 2; i++) {
      table.findOrAdd(keys.get(i)).set(1, -i);
    }

    Table copy = new Table();
    TableSnapshot snapshot = table.snapshot(/* inFull= */ true);
    for (Encoder block = new Encoder(); snapshot.hasMore(); ) {
      snapshot.writeMore(block);
      copy.load(new Decoder(block.take()));
      random.ints(9_000, 0, keys.size()).forEach(i -> table.findOrAdd(keys.get(i)).add(1, 7));
      table.findOrAdd(keys.get(random.nextInt(keys.size()))).set(0, random.nextLong());
    }

    for (int i = 0; i < keys.size(); i++) {
      Table.Row row = copy.find(keys.get(i));
      assertThat(row == null ? null : row.get(1))
          .isEqualTo(i < keys.size() / 2 ? (Long) (long) -i : null);
    }
  }
}
