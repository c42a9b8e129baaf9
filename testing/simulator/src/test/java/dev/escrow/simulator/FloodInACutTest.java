package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Hardware;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Promise 5 at a steward's own site: see journal/checking-floods-rot-and-upgrades.md. */
@Tag("long")
class FloodInACutTest {
  private static final int EMPTY_ACCOUNTS = 5_000;

  /** The steward decides so many in time, as {@link StewardFloodTest} shows. */
  private static final int CALLS_PER_MILLI = 15;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Story story =
      new Story(Hardware.PLAIN_TWO_CORE.withoutStalls().slowedBy(8), 3, "iad", "fra", "sjc");

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void theRetriesOfACutsFirstSecondMakeNoNewCallLate() {
    story.buy("iad", story.ownId(), 1_000_000).answer();
    story.pass(2_000);
    List<Asked> flood = load(3 * CALLS_PER_MILLI, 1_500);
    story.isolate("iad");
    var _ = load(CALLS_PER_MILLI, 700, 450, 1_200);
    var _ = load(CALLS_PER_MILLI, 300);
    List<Asked> inTheSecondSecond = load(CALLS_PER_MILLI, 1_000);

    assertThat(answersOf(flood)).contains("overloaded");
    assertThat(answersOf(inTheSecondSecond)).isSubsetOf("cut_off", "overloaded", "unavailable");
    long late =
        inTheSecondSecond.stream()
            .filter(call -> call.tookMillis() > 200 || !call.answer().equals("cut_off"))
            .count();
    KnownBug.showsIf(late > 0, late + " first attempts are late");
  }

  /** Returns the first attempts. Only those that a cut leaves undecided are given retries. */
  private List<Asked> load(int perMilli, int millis, long... retryAfterMillis) {
    List<Asked> calls = new ArrayList<>();
    for (int milli = 0; milli < millis; milli++) {
      NodeRef node = story.follower("iad", 1 + milli % 2);
      for (int i = 0; i < perMilli; i++) {
        Call call = Call.redeem("empty-" + random.nextInt(EMPTY_ACCOUNTS), story.ownId(), 1);
        calls.add(story.ask(node, call));
        for (long after : retryAfterMillis) {
          story.world.schedule(after * 1_000_000, () -> story.ask(node, call));
        }
      }
      story.pass(1);
    }
    return calls;
  }

  private static List<String> answersOf(List<Asked> calls) {
    return calls.stream().map(Asked::answer).distinct().toList();
  }
}
