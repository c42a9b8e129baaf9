package dev.escrow.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.ProtocolVersion;
import java.time.Instant;
import java.util.Arrays;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SealsTest {
  private static final NodeId SENDER = new NodeId(0, 0);
  private static final NodeId RECEIVER = new NodeId(1, 0);
  private static final byte[] GRANT = "grant".getBytes(UTF_8);

  private static final Instant NOON = Instant.parse("2030-01-01T12:00:00Z");

  private final Seals receiver = started(RECEIVER, NOON);
  private final Seals sender = started(SENDER, NOON.plusSeconds(1));

  @Test
  void aDatagramOpensOnceThoughItsSenderSaysHelloAgain() {
    long hello = sender.nextNumber();
    receiver.learn(SENDER, sender.run(), hello);
    byte[] sealed = grant(sender);
    assertThat(open(receiver, sealed)).isEqualTo(GRANT);
    receiver.learn(SENDER, sender.run(), hello);
    assertThat(open(receiver, sealed)).isNull();
  }

  @Test
  void oneThatIsChangedOrCutShortDoesNotOpenNorSpoilTheTrueOne() {
    byte[] sealed = grant(sender);
    for (int i = 0; i < sealed.length; i++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] changed = sealed.clone();
        changed[i] ^= (byte) (1 << bit);
        assertThat(open(receiver, changed)).isNull();
      }
      assertThat(open(receiver, Arrays.copyOf(sealed, i))).isNull();
    }
    assertThat(open(receiver, sealed)).isEqualTo(GRANT);
  }

  @Test
  void oneThatWasMeantForAnotherNodeDoesNotOpen() {
    byte[] sealed = requireNonNull(sender.seal(new NodeId(1, 1), Channel.EXPRESS, GRANT));
    assertThat(open(receiver, sealed)).isNull();
  }

  @Test
  void aRestartedSenderIsBelievedAtOnceAndItsOldDatagramsAreNot() {
    byte[] old = grant(sender);
    assertThat(open(receiver, grant(started(SENDER, NOON.plusSeconds(600))))).isEqualTo(GRANT);
    assertThat(open(receiver, old)).isNull();
  }

  @Test
  void aRestartedReceiverOpensNothingFromBeforeItsStart() {
    assertThat(open(started(RECEIVER, NOON.plusSeconds(600)), grant(sender))).isNull();
  }

  @Test
  void aSenderWhoseClockWentBackIsBelievedOnceItHasSaidHello() {
    receiver.learn(SENDER, sender.run(), sender.nextNumber());
    Seals restarted = started(SENDER, NOON.minusSeconds(600));
    long hello = restarted.nextNumber();
    byte[] sealed = grant(restarted);
    assertThat(open(receiver, sealed)).isNull();
    receiver.learn(SENDER, restarted.run(), hello);
    assertThat(open(receiver, sealed)).isEqualTo(GRANT);
  }

  @Test
  void aReplacedMachineWithAFastClockDoesNotSilenceItsReplacement() {
    Seals replaced = started(SENDER, NOON.plusSeconds(3_600));
    byte[] earlier = grant(sender);
    assertThat(open(receiver, earlier)).isEqualTo(GRANT);
    byte[] ahead = grant(replaced);
    assertThat(open(receiver, ahead)).isEqualTo(GRANT);

    assertThat(open(receiver, grant(sender))).isEqualTo(GRANT);
    assertThat(open(receiver, earlier)).isNull();
    assertThat(open(receiver, ahead)).isNull();
  }

  @Test
  void aReplacedMachineThatSaysHelloLastAndAgainDoesNotSilenceItsReplacement() {
    receiver.learn(SENDER, sender.run(), sender.nextNumber());
    Seals replaced = started(SENDER, NOON.plusSeconds(3_600));
    for (int connection = 0; connection < 2; connection++) {
      receiver.learn(SENDER, replaced.run(), replaced.nextNumber());

      assertThat(open(receiver, grant(replaced))).isEqualTo(GRANT);
      assertThat(open(receiver, grant(sender))).isEqualTo(GRANT);
    }
  }

  /** The sender's clock is ahead, so its old datagrams pass for new until it has said hello. */
  @Test
  void aHelloEndsAReplayThatHasBegun() {
    byte[] first = grant(sender);
    byte[] second = grant(sender);
    assertThat(open(receiver, first)).isEqualTo(GRANT);

    receiver.learn(SENDER, sender.run(), sender.nextNumber());

    assertThat(open(receiver, second)).isNull();
  }

  @Test
  void theDatagramsOfAProcessThatIsForgottenDoNotOpenAgain() {
    byte[] old = grant(sender);
    assertThat(open(receiver, old)).isEqualTo(GRANT);
    for (int restart = 1; restart <= 40; restart++) {
      assertThat(open(receiver, grant(started(SENDER, NOON.plusSeconds(60L * restart)))))
          .isEqualTo(GRANT);
      assertThat(open(receiver, old)).isNull();
    }
  }

  @Test
  void aBeaconThatAnotherChannelHasOvertakenStillOpens() {
    byte[] beacon = requireNonNull(sender.seal(RECEIVER, Channel.BEACON, GRANT));
    assertThat(open(receiver, grant(sender))).isNotNull();
    assertThat(open(receiver, beacon)).isNotNull();
  }

  @Test
  void aDatagramInAnUnknownVersionOfTheProtocolIsNotOpened() {
    var from = new NodeId(RECEIVER.site() + 1, 0);
    Seals opener = started(RECEIVER, Instant.EPOCH);
    Instant later = Instant.EPOCH.plusSeconds(60);

    Seals newer = started(from, later);
    newer.setVersion(ProtocolVersion.NEWEST + 1);

    assertThat(opener.open(grant(newer))).isNull();
    assertThat(opener.open(grant(started(from, later)))).isNotNull();
  }

  private static Seals started(NodeId self, Instant now) {
    return new Seals(
        self, new PairKeys(self, _ -> new SecretKeySpec(new byte[32], "Generic")), now);
  }

  private static byte[] grant(Seals from) {
    return requireNonNull(from.seal(RECEIVER, Channel.EXPRESS, GRANT));
  }

  private static byte @Nullable [] open(Seals at, byte[] datagram) {
    Seals.Opened opened = at.open(datagram);
    return opened == null ? null : opened.message();
  }
}
