package dev.escrow.raft.vault;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.hadoop.io.erasurecode.rawcoder.CoderUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoderTest {
  private static final List<Integer> ALL_ROWS = IntStream.range(0, Coding.ROWS).boxed().toList();

  private final Random random = new Random(1);

  private byte[] randomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static Coding codingOf(byte[] bytes, int k) {
    return new Coding(Digest.of(bytes), bytes.length, k);
  }

  /** The library replaces that array without a second look at its size, so threads could race. */
  @Test
  void theLibrarysSharedZerosNeedNeverGrowOnceThereIsACoder() throws ReflectiveOperationException {
    var _ = new Coder();
    Field zeros = CoderUtil.class.getDeclaredField("emptyChunk");
    zeros.setAccessible(true);

    for (int k = 1; k <= Coding.MAX_K; k++) {
      int longest = new Coding(Digest.of(new byte[0]), 1 << 30, k).pieceBytes(0) - Digest.BYTES;
      assertThat(((byte[]) zeros.get(null)).length).isGreaterThanOrEqualTo(longest);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 9, 25, Coding.MAX_K})
  void anyKPiecesRebuildAStripeOfAnyLength(int k) {
    Coder coder = new Coder();
    for (int length : List.of(1, k, k + 1, 1_000, 4_097)) {
      byte[] bytes = randomBytes(length);
      Coding file = codingOf(bytes, k);
      Map<Integer, byte[]> all = coder.cut(file, 0, bytes, ALL_ROWS);
      List<Integer> rows = new ArrayList<>(ALL_ROWS.reversed());
      for (int turn = 0; turn < 30; turn++) {
        Map<Integer, byte[]> some = new HashMap<>(all);
        some.keySet().retainAll(rows.subList(0, k));

        assertThat(coder.join(file, 0, some)).isEqualTo(bytes);
        Collections.shuffle(rows, random);
      }
    }
  }

  @Test
  void aNodesPieceIsTheSameWhoeverElseGetsOne() {
    byte[] bytes = randomBytes(5_000);
    Coding file = codingOf(bytes, 9);
    Map<Integer, byte[]> all = new Coder().cut(file, 0, bytes, ALL_ROWS);

    for (int row : ALL_ROWS) {
      assertThat(new Coder().cut(file, 0, bytes, List.of(row)).get(row)).isEqualTo(all.get(row));
    }
  }

  /** Fragments outlive the release that cut them, so another version of the library must agree. */
  @Test
  void theCodeNeverChanges() {
    byte[] bytes = {1, 2, 3, 4, 5, 6, 7, 8, (byte) 200};

    Map<Integer, byte[]> pieces = new Coder().cut(codingOf(bytes, 3), 0, bytes, List.of(63));

    assertThat(pieces.values().stream().map(HexFormat.of()::formatHex))
        .containsExactly("421cbec2278ef8f6528961f87005f876c9f56b0becbdb51360cbcb4506ecb9e791fe49");
  }

  @Test
  void aPieceIsSoundOnlyUndamagedAndInItsOwnPlace() {
    byte[] stripe = randomBytes(256 << 10);
    Coding file = new Coding(Digest.of(stripe), 2L * stripe.length, 2);
    byte[] piece = new Coder().cut(file, 0, stripe, List.of(5)).getOrDefault(5, new byte[0]);
    assertThat(Coder.isSound(file, 0, 5, piece)).isTrue();

    assertThat(Coder.isSound(file, 0, 6, piece)).isFalse();
    assertThat(Coder.isSound(file, 1, 5, piece)).isFalse();
    assertThat(Coder.isSound(new Coding(Digest.of(piece), file.bytes(), 2), 0, 5, piece)).isFalse();
    assertThat(Coder.isSound(file, 0, 5, new byte[3])).isFalse();
    for (int at : List.of(0, Digest.BYTES, piece.length - 1)) {
      byte[] damaged = piece.clone();
      damaged[at] ^= 1;
      assertThat(Coder.isSound(file, 0, 5, damaged)).isFalse();
    }
  }
}
