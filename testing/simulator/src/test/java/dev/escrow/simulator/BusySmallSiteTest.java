package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.host.Network.Channel;
import dev.escrow.world.Hardware;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sites of three busy machines of one core, whose followers therefore take turns. */
class BusySmallSiteTest {
  private final Story story =
      new Story(Hardware.PLAIN_ONE_CORE.withoutStalls().slowedBy(4), 3, "iad", "ord");
  private final List<Call> calls = new ArrayList<>();
  private final List<Story.Asked> asked = new ArrayList<>();

  /** The channel of each message that iad's leader has sent to a follower, and when. */
  private record Sent(int to, Channel channel, long nanos) {}

  private final List<Sent> sent = new ArrayList<>();

  BusySmallSiteTest() {
    story.buy("iad", story.ownId(), 10_000_000).answer();
    story.pass(2000);
    stream(1000);
    int leader = story.leader("iad").node();
    story
        .world
        .wires()
        .filter(
            (from, to, channel, _) -> {
              if (from.site() == 0 && to.site() == 0 && from.number() == leader) {
                sent.add(new Sent(to.number(), channel, story.world.nanos()));
              }
              return false;
            });
  }

  static IntStream moments() {
    return IntStream.of(0, 2, 4, 6);
  }

  @Test
  void anEntryCostsTheLeaderOnePacketAndTheIndexNone() {
    long before = story.ledger("iad").entries();

    stream(1000);

    long entries = story.ledger("iad").entries() - before;
    assertThat(entries).isGreaterThan(100);
    assertThat(sentOn(Channel.LOG)).hasSizeLessThan((int) (entries * 5 / 4));
    assertThat(sentOn(Channel.INDEX)).isNotEmpty().allMatch(this::accompaniesEntries);
  }

  /** A follower that had not heard of the refusal would date a retry before it. */
  @ParameterizedTest
  @MethodSource("moments")
  void bothFollowersGetTheEntryThatFollowsARefusal(int millis) {
    stream(millis);
    Story.Asked refused = story.ask(story.leader("iad"), Call.redeem("empty", story.ownId(), 1));
    while (!refused.isAnswered()) {
      sent.clear();
      stream(1);
    }
    assertThat(refused.answer()).isEqualTo("insufficient");

    stream(10);

    List<Sent> next = sentOn(Channel.LOG);
    assertThat(next.get(0).to).isNotEqualTo(next.get(1).to);
    assertThat(next.get(1).nanos - next.get(0).nanos).isLessThan(500_000);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void everyYesOutlastsTheLeader(int millis) {
    stream(millis);
    List<Call> charged =
        IntStream.range(calls.size() - 200, calls.size())
            .filter(i -> asked.get(i).isAnswered())
            .mapToObj(calls::get)
            .toList();
    assertThat(charged).hasSizeGreaterThan(100);

    story.cutPower(story.leader("iad"));
    story.pass(1000);

    assertThat(charged).allMatch(call -> story.ask(story.leader("iad"), call).replayed());
  }

  private List<Sent> sentOn(Channel channel) {
    return sent.stream().filter(each -> each.channel == channel).toList();
  }

  private boolean accompaniesEntries(Sent hop) {
    return sentOn(Channel.LOG).stream()
        .anyMatch(log -> log.to == hop.to && Math.abs(log.nanos - hop.nanos) < 500_000);
  }

  private void stream(int millis) {
    for (int milli = 0; milli < millis; milli++) {
      for (int i = 0; i < 4; i++) {
        calls.add(Call.redeem(Story.ACCOUNT, story.ownId(), 1));
        asked.add(story.ask(story.leader("iad"), calls.getLast()));
      }
      story.redeem("ord", story.ownId(), 1);
      story.pass(1);
    }
  }
}
