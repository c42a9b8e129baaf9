package dev.escrow.node.wan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.node.config.Millis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PipeTest {
  private final Random random = new Random(1);
  private final Pipe sender = new Pipe(1, 0);
  private final Pipe receiver = new Pipe(2, 0);

  @Test
  void reorderedAndRepeatedSegmentsGiveEachMessageOnceAndInOrder() {
    List<byte[]> messages = random.ints(10, 1, 3000).mapToObj(this::message).toList();
    messages.forEach(sender::write);
    List<Pipe.Segment> segments = new ArrayList<>();
    for (long first = 0; first < sender.end(); first++) {
      segments.add(sender.slice(first, 2000).frame());
      segments.add(segments.getLast());
    }
    Collections.shuffle(segments, random);

    assertThat(segments.stream().flatMap(segment -> receiver.receive(segment, 0).stream()))
        .containsExactlyElementsOf(messages);
  }

  @Test
  void aNewReceiverGetsTheWholeOfAMessageThatTheOldOneHadBegun() {
    byte[] begun = message(2000);
    sender.write(message(10));
    sender.write(begun);
    assertThat(receiver.receive(sender.slice(0, 1000).frame(), 0)).hasSize(1);
    assertThat(sender.acknowledge(requireNonNull(receiver.ack(() -> 1, 0)))).isTrue();

    var successor = new Pipe(3, 0);
    assertThat(successor.receive(sender.slice(2, 5000).frame(), 0)).isEmpty();
    long wanted = requireNonNull(successor.ack(() -> 1, 0)).received();
    assertThat(successor.receive(sender.slice(wanted, 1).frame(), 0)).containsExactly(begun);
  }

  @Test
  void aNewSenderIsHeardFromItsFirstMessageAndIgnoresAcksForTheOldOne() {
    sender.write(message(2000));
    assertThat(receiver.receive(sender.slice(0, 1000).frame(), 0)).isEmpty();

    var successor = new Pipe(3, 0);
    byte[] first = message(10);
    successor.write(first);
    assertThat(successor.acknowledge(requireNonNull(receiver.ack(() -> 1, 0)))).isFalse();
    assertThat(receiver.receive(successor.slice(0, 1000).frame(), 0)).containsExactly(first);
  }

  @Test
  void anIdlePipeSendsNoAck() {
    assertThat(receiver.ack(() -> 1, 0)).isNull();
    sender.write(message(1));
    assertThat(receiver.receive(sender.slice(0, 1).frame(), 0)).hasSize(1);
    assertThat(receiver.ack(() -> 1, Millis.toNanos(999))).isNotNull();
    assertThat(receiver.ack(() -> 1, Millis.toNanos(1000))).isNull();
  }

  private byte[] message(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
