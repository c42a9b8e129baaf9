package dev.escrow.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.proto.DigestState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotsTest {
  /** A component with two generations of rows, and a message that counts its changes. */
  private static final class State implements Component {
    final Snapshots snapshots;
    Table young = new Table();
    Table old = new Table();
    long changes;

    State() {
      var components = new Components();
      components.add("state", this);
      snapshots = new Snapshots(components, () -> ProtocolVersion.OLDEST);
    }

    static State of(List<byte[]> blocks) {
      var state = new State();
      state.snapshots.load(blocks.iterator());
      return state;
    }

    static State withRows(int rows) {
      var state = new State();
      for (int number = 0; number < rows; number++) {
        state.row(number).set(0, 1000);
      }
      return state;
    }

    Table.Row row(int number) {
      var random = new SplittableRandom(number);
      return young.findOrAdd(new Key(random.nextLong(), random.nextLong()));
    }

    /** It adds rows, changes them, widens their columns, and now and then replaces a table. */
    void change(long seed) {
      var random = new SplittableRandom(seed);
      for (int left = 1 << random.nextInt(11); left > 0; left--) {
        Table.Row row = row(random.nextInt(6_000));
        if (random.nextInt(300) == 0) {
          row.set(random.nextInt(1, 12), random.nextLong() >> random.nextInt(Long.SIZE));
        } else {
          row.add(0, random.nextInt(-50, 50));
        }
      }
      if (random.nextInt(80) == 0) {
        old = young;
        young = new Table();
      }
      changes++;
    }

    @Override
    public List<Table> tables() {
      return List.of(young, old);
    }

    @Override
    public MessageLite save() {
      return DigestState.newBuilder().setHash(changes).build();
    }

    @Override
    public void load(ByteString saved) throws InvalidProtocolBufferException {
      changes = DigestState.parseFrom(saved).getHash();
    }
  }

  private static List<byte[]> blocksOf(Snapshot snapshot) {
    List<byte[]> blocks = new ArrayList<>();
    for (byte[] block; (block = snapshot.next()) != null; ) {
      blocks.add(block);
    }
    return blocks;
  }

  private static long bytesOf(Snapshot snapshot) {
    return blocksOf(snapshot).stream().mapToLong(block -> block.length).sum();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aChainRestoresTheMomentOfItsLastSnapshotThoughRowsChangedWhileItWasWritten(long seed) {
    var random = new SplittableRandom(seed);
    var live = new State();
    var twin = new State();
    List<byte[]> chain = new ArrayList<>();
    int incremental = 0;
    for (int round = 0; round < 100; round++) {
      List<byte[]> expected = blocksOf(twin.snapshots.takeFull());
      Snapshot snapshot = live.snapshots.takeNext();
      if (snapshot.isIncremental()) {
        incremental++;
      } else {
        chain.clear();
      }
      List<Long> later = new ArrayList<>();
      for (byte[] block; (block = snapshot.next()) != null; ) {
        chain.add(block);
        later.add(random.nextLong());
        live.change(later.getLast());
      }
      later.forEach(twin::change);

      assertThat(blocksOf(State.of(chain).snapshots.takeFull()))
          .containsExactlyElementsOf(expected);
      if (random.nextInt(5) == 0) {
        live = State.of(chain);
        later.forEach(live::change);
      }
    }
    assertThat(incremental).isBetween(50, 98);
  }

  @Test
  void changesToAFewRowsOfEveryChunkTakeAFewPercentOfAFullSnapshot() {
    var state = State.withRows(50_000);
    long fullBytes = bytesOf(state.snapshots.takeFull());

    for (int number = 0; number < 50_000; number += 50) {
      state.row(number).add(0, -1);
    }

    assertThat(bytesOf(state.snapshots.takeNext())).isLessThan(fullBytes * 3 / 100);
    assertThat(bytesOf(state.snapshots.takeNext())).isLessThan(100);
  }

  @Test
  void aChainEndsOnceItOutweighsAFullSnapshotByHalf() {
    var state = State.withRows(10_000);
    List<Boolean> incremental = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      Snapshot snapshot = state.snapshots.takeNext();
      incremental.add(snapshot.isIncremental());
      var _ = blocksOf(snapshot);
      for (int number = 0; number < 2_000; number++) {
        state.row(number).add(0, 1);
      }
    }

    assertThat(incremental).containsExactly(false, true, true, true, false);
  }

  @Test
  void aChainThatLacksASnapshotIsRefused() {
    var state = State.withRows(10_000);
    List<byte[]> chain = blocksOf(state.snapshots.takeNext());
    state.row(1).add(0, 1);
    var _ = blocksOf(state.snapshots.takeNext());
    chain.addAll(blocksOf(state.snapshots.takeNext()));

    assertThatThrownBy(() -> State.of(chain)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aChainWithAWrongByteIsLoadedOrRefusedButCausesNoOtherFailure() {
    var random = new SplittableRandom(1);
    var state = State.withRows(40);
    List<byte[]> chain = blocksOf(state.snapshots.takeNext());
    state.row(3).set(2, -70_000);
    state.row(40).set(0, 1);
    chain.addAll(blocksOf(state.snapshots.takeNext()));
    int refused = 0;
    for (int trial = 0; trial < 3_000; trial++) {
      List<byte[]> damaged = chain.stream().map(byte[]::clone).toList();
      byte[] block = damaged.get(random.nextInt(damaged.size()));
      block[random.nextInt(1, block.length)] = (byte) random.nextInt();
      try {
        var _ = State.of(damaged);
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }
}
