package dev.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SliceTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aSlicedFilterMatchesAsTheWholeOneDoesAndMatchesEveryKeyOutsideItsSlice() {
    for (long keys : new long[] {1, 1_000, 3_500_000, 25_000_000}) {
      Shape shape = Shape.of(keys);
      long[][] plane = new long[shape.partitions()][];
      Arrays.setAll(plane, _ -> random.longs(shape.planeWords()).toArray());
      Filter whole = Filter.empty(shape).withPlane(Slice.WHOLE, plane);
      for (int count : new int[] {3, 4, 20}) {
        for (int index = 0; index < count; index++) {
          var slice = new Slice(index, count);
          long[][] trimmed = new long[plane.length][];
          Arrays.setAll(trimmed, partition -> slice.trim(shape, partition, plane[partition]));
          Filter sliced = Filter.empty(shape).withPlane(slice, trimmed);

          assertThat(sliced.bytes()).isLessThan(whole.bytes() / count + 64);
          for (long high : random.longs(2_000).toArray()) {
            assertThat(matches(sliced, high))
                .isEqualTo(!slice.contains(high) || matches(whole, high));
          }
        }
      }
    }
  }

  private static boolean matches(Filter filter, long high) {
    return filter.match(new long[] {high}, new long[] {Filter.selection(high, 0)}, new int[1]) == 1;
  }
}
