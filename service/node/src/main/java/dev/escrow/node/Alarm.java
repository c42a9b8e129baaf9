package dev.escrow.node;

import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;
import java.util.Optional;

/** An alarm about what a peer sends, which clears a while after the last such message. */
final class Alarm {
  private static final long CLEARS_AFTER_NANOS = Millis.toNanos(10_000);

  private final Loop loop;
  private Optional<String> message = Optional.empty();
  private long raisedNanos;

  Alarm(Loop loop) {
    this.loop = loop;
  }

  void raise(String whatToDo) {
    message = Optional.of(whatToDo);
    raisedNanos = loop.nanos();
  }

  Optional<String> message() {
    return message.filter(_ -> loop.nanos() - raisedNanos < CLEARS_AFTER_NANOS);
  }
}
