package dev.escrow.raft.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Encoder;
import dev.escrow.host.Network;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each leader here has written ten entries. */
class LineageTest {
  private static final long RUN = 1L << 50;

  private static Lineage ofLeaders(int count, int firstOnFork) {
    return new Lineage(
        10L * count + 9,
        IntStream.rangeClosed(1, count)
            .mapToObj(
                term ->
                    new Lineage.Origin(
                        new Position(term, 10L * term), term < firstOnFork ? RUN : RUN + 1))
            .toList());
  }

  @Test
  void anExcerptShowsEveryForkThatTheWholeShows() {
    for (int ours = 1; ours < 50; ours++) {
      for (int theirs = 1; theirs < 50; theirs++) {
        for (int firstOnFork : new int[] {1, 20, 40, 50}) {
          Lineage own = ofLeaders(ours, 50);
          Lineage excerpt = ofLeaders(theirs, firstOnFork).excerptFor(own.committedIndex());

          assertThat(own.forksFrom(excerpt)).isEqualTo(Math.min(ours, theirs) >= firstOnFork);
        }
      }
    }
  }

  @Test
  void aDiskWhoseLeaderHasBeenDroppedIsLeftAlone() {
    int term = Lineage.MAX_ORIGINS + 1;
    Lineage full =
        ofLeaders(Lineage.MAX_ORIGINS, term)
            .after(new Entry(term, 10L * term, new Content.Opening(Members.NONE, RUN)));
    Encoder out = new Encoder();
    full.write(out);

    assertThat(out.size()).isLessThan(Network.MAX_MESSAGE_BYTES / 4);
    assertThat(full.forksFrom(ofLeaders(2, term))).isTrue();
    assertThat(full.forksFrom(ofLeaders(3, term))).isFalse();
  }
}
