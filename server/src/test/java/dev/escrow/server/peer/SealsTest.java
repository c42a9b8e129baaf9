package dev.escrow.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.NodeId;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SealsTest {
  private static final NodeId SENDER = new NodeId(0, 0);
  private static final NodeId RECEIVER = new NodeId(1, 0);
  private static final byte[] GRANT = "grant".getBytes(UTF_8);

  private final Seals sender = new Seals(SENDER);
  private final Seals receiver = new Seals(RECEIVER);

  @BeforeEach
  void meet() {
    receiver.learn(SENDER, sender.keyFor(RECEIVER));
  }

  @Test
  void aDatagramOpensOnceThoughItsKeyIsToldAgain() {
    byte[] sealed = sender.seal(RECEIVER, GRANT);
    assertThat(receiver.open(SENDER, sealed)).isEqualTo(GRANT);
    meet();
    assertThat(receiver.open(SENDER, sealed)).isNull();
  }

  @Test
  void oneThatIsChangedOrCutShortDoesNotOpenNorSpoilTheTrueOne() {
    byte[] sealed = sender.seal(RECEIVER, GRANT);
    for (int i = 0; i < sealed.length; i++) {
      byte[] changed = sealed.clone();
      changed[i] ^= 0x40;
      assertThat(receiver.open(SENDER, changed)).isNull();
      assertThat(receiver.open(SENDER, Arrays.copyOf(sealed, i))).isNull();
    }
    assertThat(receiver.open(SENDER, sealed)).isEqualTo(GRANT);
  }

  @Test
  void oneThatWasMeantForAnotherNodeDoesNotOpen() {
    assertThat(receiver.open(SENDER, sender.seal(new NodeId(1, 1), GRANT))).isNull();
  }

  @Test
  void aRestartedSenderIsBelievedOnceItHasSaidHello() {
    var _ = receiver.open(SENDER, sender.seal(RECEIVER, GRANT));
    var restarted = new Seals(SENDER);
    byte[] sealed = restarted.seal(RECEIVER, GRANT);
    assertThat(receiver.open(SENDER, sealed)).isNull();
    receiver.learn(SENDER, restarted.keyFor(RECEIVER));
    assertThat(receiver.open(SENDER, sealed)).isEqualTo(GRANT);
  }
}
