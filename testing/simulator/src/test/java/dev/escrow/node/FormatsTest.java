package dev.escrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.raft.wal.Seal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each of these interfaces stands for one release's messages. */
@SuppressWarnings("SameNameButDifferent") // The same message in different releases.
class FormatsTest {
  interface First {
    sealed interface Call {}

    record Read(List<No> why) implements Call {}

    enum No {
      INSUFFICIENT,
      CUT_OFF
    }
  }

  interface WithAFieldRenamed {
    sealed interface Call {}

    record Read(List<First.No> reasons) implements Call {}
  }

  interface WithAnotherKind {
    sealed interface Call {}

    record Read(List<First.No> why) implements Call {}

    record Write() implements Call {}
  }

  interface WithAnotherField {
    sealed interface Call {}

    record Read(long age, List<First.No> why) implements Call {}
  }

  interface WithConstantsSwapped {
    sealed interface Call {}

    record Read(List<No> why) implements Call {}

    enum No {
      CUT_OFF,
      INSUFFICIENT
    }
  }

  @Test
  void releasesDifferIfAVersionOrTheShapeOfAMessageDoes() {
    assertThat(
            List.of(
                of(1, First.Call.class),
                of(2, First.Call.class),
                of(1, WithAnotherKind.Call.class),
                of(1, WithAnotherField.Call.class),
                of(1, WithConstantsSwapped.Call.class)))
        .doesNotHaveDuplicates();
  }

  @Test
  void theTagOfEveryKindOfCallAndAnswerCounts() {
    assertThat(Formats.kindsByTag(in -> Request.decodeFor(new Key(0, 0), in)))
        .contains("Redeem", "Purchase", "Lookup", "Balance", "LocalBalance");
    assertThat(Formats.kindsByTag(Answer::decode)).startsWith("Yes", "No", "Balance", "Held");
  }

  /**
   * Two releases that claim the same versions would otherwise refuse each other, or each other's
   * files.
   */
  @Test
  void theFingerprintAndTheLogsFormatChangeOnlyWithTheVersion() {
    assertThat(
            "version %d: %x, log %d"
                .formatted(ProtocolVersion.NEWEST, Formats.FINGERPRINT, Seal.VERSION))
        .as("See docs/releasing.md before you pin the new value")
        .isEqualTo("version 14: 3c5bbc2f, log 5");
  }

  @Test
  void aFieldsNameDoesNotCount() {
    assertThat(of(1, WithAFieldRenamed.Call.class)).isEqualTo(of(1, First.Call.class));
  }

  private static int of(int version, Class<?> message) {
    return Formats.fingerprint(List.of(version), List.of(message));
  }
}
