package dev.escrow.store.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Key;
import dev.escrow.store.Rig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupFilterTest {
  private final List<Key> absent = keys(1_000_000, 20_000);

  @Test
  void aFullFilterMatchesAllItsKeysAndUnderTwoOthersInAHundred() {
    List<Key> present = keys(0, 10_001);
    GroupFilter group = filled(GroupFilter.withRoomFor(present.size()), present);

    assertThat(matching(group, present)).isEqualTo(present);
    assertThat(matching(group, absent)).hasSizeLessThan(absent.size() / 50);
  }

  @Test
  void aFlippedBitHidesNoKeyThatWasAddedBeforeOrAfterIt() throws Exception {
    var field = GroupFilter.class.getDeclaredField("words");
    field.setAccessible(true);
    for (int bit = 0; bit < 2 * Long.SIZE; bit++) {
      GroupFilter group = filled(GroupFilter.withRoomFor(10), keys(0, 5));
      var words = (AtomicLongArray) field.get(group);
      words.set(bit / Long.SIZE, words.get(bit / Long.SIZE) ^ 1L << bit);

      assertThat(matching(filled(group, keys(5, 5)), keys(0, 10))).isEqualTo(keys(0, 10));
    }
  }

  @Test
  void onlyTheLatestThreeGroupsRuleKeysOut() {
    var groups = new RunGroups(new Filters(1 << 20));
    List<GroupFilter> used =
        Stream.generate(() -> groups.forNewRun(100)).limit(4 * 64).distinct().toList();

    assertThat(used).map(group -> matching(group, absent).size()).containsExactly(20_000, 0, 0, 0);
  }

  @Test
  void eachRunIsRuledOutOnlyByItsOwnGroup() {
    GroupFilter first = filled(GroupFilter.withRoomFor(1_000), keys(0, 1));
    GroupFilter second = filled(GroupFilter.withRoomFor(1_000), keys(1, 1));
    List<Filter> runs =
        Stream.of(first, GroupFilter.NONE, first, second).map(GroupFilterTest::runIn).toList();
    List<String> matches = new ArrayList<>();

    new FilterQuery(keys(0, 2)).match(runs, (run, key) -> matches.add(run + ":" + key));

    assertThat(matches).containsExactly("0:0", "1:0", "1:1", "2:0", "3:1");
  }

  private static List<Key> keys(long first, int count) {
    return LongStream.range(first, first + count).mapToObj(Rig::key).toList();
  }

  private static GroupFilter filled(GroupFilter group, List<Key> keys) {
    keys.forEach(key -> group.add(key.high(), (int) key.low()));
    return group;
  }

  /** The filter of a run that has no planes in memory. */
  private static Filter runIn(GroupFilter group) {
    return new Filter(group, Shape.of(1), Slice.WHOLE, new long[0][][], 0, 1);
  }

  private static List<Key> matching(GroupFilter group, List<Key> keys) {
    List<Key> matches = new ArrayList<>();
    new FilterQuery(keys).match(List.of(runIn(group)), (_, key) -> matches.add(keys.get(key)));
    return matches;
  }
}
