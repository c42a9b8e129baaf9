package dev.escrow.node.wan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.node.wire.Packet;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class LaneSenderTest {
  @Test
  void sendsWhatTheFarSiteTookByAnotherWayAndThenLetGo() {
    var sender = new LaneSender<>(pipeWithOneRecord(), new Window(Window.Traffic.URGENT));
    sender.heard(new Packet.Position(0, 0, 1, 0), OptionalLong.empty(), 1, 1);
    assertThat(sender.hasMore()).isFalse();
    sender.heard(new Packet.Position(0, 0, 0, 0), OptionalLong.empty(), 1, 2);
    assertThat(sender.hasMore()).isTrue();
  }

  private static Pipe pipeWithOneRecord() {
    var pipe = new Pipe(1, 0);
    pipe.write(new byte[1]);
    return pipe;
  }
}
