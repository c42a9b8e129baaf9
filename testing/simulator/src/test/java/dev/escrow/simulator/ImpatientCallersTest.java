package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Callers who give each attempt 350 ms, which is less than a far site's refusal takes. */
class ImpatientCallersTest {
  private static final int TIMEOUT_MILLIS = 350;
  private static final String TIMED_OUT = "timed out";

  /** A round trip between these two takes 338 ms, which leaves no time for its three commits. */
  private static final List<String> FARTHEST = List.of("gru", "sin");

  @ParameterizedTest
  @CsvSource({"iad, 0, true", "sjc, 100, false", "fra, 1000, true", "dub, 3000, false"})
  void sitesLearnOfARefusalInThreeAttempts(String steward, long pauseMillis, boolean ownIds) {
    String[] sites =
        Stream.concat(Stream.of(steward), Story.NETWORK.sites().stream())
            .distinct()
            .toArray(String[]::new);
    var story = new Story(3, sites);
    story.buy("pnq", story.ownId(), 10).gets("yes", 2000);
    story.redeem("pnq", story.ownId(), 10).gets("yes", 500);
    List<Integer> attempts = new ArrayList<>();

    for (String site : sites) {
      Call call = Call.redeem(ACCOUNT, ownIds ? story.ownId() : story.mintedId(site), 1);
      List<String> answers = new ArrayList<>();
      while (answers.size() < 3 && !answers.contains("insufficient")) {
        answers.add(attempt(story, site, call));
        story.pass(pauseMillis);
      }
      assertThat(answers).as(site).isSubsetOf(TIMED_OUT, "insufficient");
      if (FARTHEST.contains(site)) {
        story.ask(story.follower(site, 1), call).gets("insufficient", 500);
      } else {
        assertThat(answers).as(site).endsWith("insufficient");
        attempts.add(answers.size());
      }
    }

    assertThat(attempts).as("some site is too far for a fresh refusal").contains(3);
  }

  @Test
  @ExpectedToFail(
      value = "only a round trip after the retry can show that no site has sold more",
      withExceptions = KnownBug.class)
  void soDoTheTwoSitesThatAreFarthestApart() {
    var story = new Story(3, "sjc", "gru", "sin");
    List<String> thirdAnswers = new ArrayList<>();

    for (String site : FARTHEST) {
      Call call = Call.redeem(ACCOUNT, story.ownId(), 5);
      attempt(story, site, call);
      attempt(story, site, call);
      thirdAnswers.add(attempt(story, site, call));
    }

    assertThat(KnownBug.showsAs(List.of(TIMED_OUT, TIMED_OUT), thirdAnswers))
        .containsOnly("insufficient");
  }

  @Test
  void aTopUpAtTheFarthestSiteEndsTheRefusal() {
    var story = new Story(3, "sjc", "jnb", "gru");
    Call call = refusedOnItsThirdAttempt(story, 5);

    story.buy("gru", story.mintedId("gru"), 5).gets("yes", 500);

    story.ask(story.leader("jnb"), call).gets("yes", 500);
  }

  @Test
  void soDoesAChargeOfTheSameIdThere() {
    var story = new Story(3, "sjc", "jnb", "gru");
    story.buy("gru", story.mintedId("gru"), 4).gets("yes", 500);
    Call call = refusedOnItsThirdAttempt(story, 5);

    story.redeem("gru", "job", 1).gets("yes", 500);

    story.ask(story.leader("jnb"), call).gets("id_reused", 500);
  }

  @Test
  void aWatchEndsOnceItsCallerHasStoppedRetrying() {
    var story = new Story(3, "sjc", "jnb", "gru");
    Call call = refusedOnItsThirdAttempt(story, 5);

    story.pass(5000);

    assertThat(attempt(story, "jnb", call)).isEqualTo(TIMED_OUT);
  }

  private static Call refusedOnItsThirdAttempt(Story story, long units) {
    Call call = Call.redeem(ACCOUNT, "job", units);
    assertThat(Stream.generate(() -> attempt(story, "jnb", call)).limit(3))
        .containsExactly(TIMED_OUT, TIMED_OUT, "insufficient");
    return call;
  }

  /** It goes through a follower, and leaves 4 ms for the caller's own round trip. */
  private static String attempt(Story story, String site, Call call) {
    Duration timeout = Duration.ofMillis(TIMEOUT_MILLIS - 4);
    Story.Asked asked = story.ask(story.follower(site, 1), call, timeout);
    story.world.runUntil(asked::isAnswered, timeout);
    if (asked.isAnswered()) {
      return asked.answer();
    }
    asked.hangUp();
    return TIMED_OUT;
  }
}
