package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Network.Channel;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.node.Decoders;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What sites really send each other, mangled, is read or refused, and throws nothing else. */
class PacketFuzzTest {
  private static final String[] SITES = {"iad", "syd", "fra"};
  private static final int ROUNDS = 200_000;

  @Test
  void packets() {
    fuzz(sentOn(Channel.SITES), bytes -> Decoders.packet(bytes, SITES.length));
  }

  /** Most calls, answers and frames travel in these. */
  @Test
  void datagrams() {
    fuzz(sentOn(Channel.EXPRESS), bytes -> Decoders.packet(bytes, SITES.length));
  }

  /** They are of one packet, so that some pieces fit together. */
  @Test
  void parcelsAndPieces() {
    byte[] longest =
        Collections.max(sentOn(Channel.EXPRESS), Comparator.comparingInt(bytes -> bytes.length));
    fuzz(Decoders.wrapped(longest), Decoders.unwrapping(SITES.length));
  }

  @Test
  void beacons() {
    fuzz(sentOn(Channel.BEACON), bytes -> Decoders.beacon(bytes, SITES.length));
  }

  private static List<byte[]> sentOn(Channel wanted) {
    var story = new Story(3, SITES);
    List<byte[]> sent = new ArrayList<>();
    story
        .world
        .wires()
        .filter(
            (_, _, channel, bytes) -> {
              if (channel == wanted) {
                sent.add(bytes);
              }
              return false;
            });
    for (int i = 0; i < 300; i++) {
      story.buy("syd", i % 2 == 0 ? story.ownId() : story.mintedId("fra"), 3);
      story.redeem("syd", story.ownId(), 2);
      story.redeem("fra", story.mintedId("iad"), 3);
      story.ask(story.leader("fra"), Call.balance(Story.ACCOUNT));
      story.pass(7);
    }
    return sent;
  }

  private static void fuzz(List<byte[]> samples, Consumer<byte[]> decode) {
    var random = new SplittableRandom(1);
    int refused = 0;
    for (int round = 0; round < ROUNDS; round++) {
      try {
        decode.accept(mangled(samples.get(random.nextInt(samples.size())), random));
      } catch (MalformedException | ProtocolVersion.UnknownException _) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, ROUNDS - 1);
  }

  private static byte[] mangled(byte[] sample, SplittableRandom random) {
    byte[] bytes = sample.clone();
    for (int left = random.nextInt(4); left >= 0; left--) {
      int at = random.nextInt(bytes.length);
      int length = random.nextInt(8) == 0 ? 9 : 1; // Nine make the longest count.
      Arrays.fill(bytes, at, Math.min(bytes.length, at + length), (byte) random.nextInt(256));
    }
    return random.nextInt(10) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }
}
