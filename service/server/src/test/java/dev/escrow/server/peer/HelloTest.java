package dev.escrow.server.peer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.NodeId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HelloTest {
  private static final String OF_RELEASE_1_0 =
      "6f000038a648c0e2abababababababababababababababab010203040100000000000000"
          + "050000000000000006000708090a000000000000000b000e760c0b0d";

  @Test
  void aGreetingIsWrittenAndReadAsInTheFirstRelease() {
    var hello =
        new Hello(
            "ab".repeat(16),
            new NodeId(1, 2),
            new NodeId(3, 4),
            true,
            5,
            6,
            7,
            new SiteSizes.Report(8, 9, 10),
            11,
            new Dialect(12, 11, 13, (short) 14));
    ByteBuf written = Unpooled.buffer();

    Frames.write(written, Frames.HELLO, hello.encode());

    assertThat(ByteBufUtil.hexDump(written)).isEqualTo(OF_RELEASE_1_0);
    assertThat(Hello.decode(requireNonNull(Frames.read(written, Hello.BYTES)))).isEqualTo(hello);
  }

  @ParameterizedTest
  @CsvSource({
    "11, 11, 11, upgrade the release there",
    "13, 12, 13, upgrade this node",
    "13, 13, 14, upgrade through the releases in between",
    "12, 11, 12, run a released build"
  })
  void aNodeThatHasFinalizedSaysWhatToDoAboutAPeerThatItRefuses(
      int spoken, int oldest, int newest, String advice) {
    var ours = new Dialect(12, 11, 12, (short) 1);
    var theirs = new Dialect(spoken, oldest, newest, (short) 2);

    assertThat(ours.worksWith(theirs)).isFalse();
    assertThat(theirs.worksWith(ours)).isFalse();
    assertThat(ours.explainConflictWith(theirs)).contains(advice);
  }
}
