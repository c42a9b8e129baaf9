package dev.escrow.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.raft.model.ReplicatedLog.Restriction;
import dev.escrow.server.peer.SiteSize;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StaleFileCheckTest {
  private static final SiteSize THREE = new SiteSize(3, 3);
  private static final SiteSize SEVEN_LISTED = new SiteSize(7, 3);
  private static final SiteSize SEVEN = new SiteSize(7, 7);

  private final StaleFileCheck check = new StaleFileCheck();

  @Test
  void aNodeListensBeforeItsFirstRollCallEvenIfSomePeersAgreeWithIt() {
    for (int tick = 0; tick < StaleFileCheck.LISTEN_TICKS; tick++) {
      assertThat(check.restriction())
          .isEqualTo(
              tick < StaleFileCheck.DIAL_TICKS
                  ? Restriction.NO_ROLL_CALL
                  : Restriction.ONLY_IF_VOUCHED);
      check.tick(THREE, THREE, false);
    }

    assertThat(check.restriction()).isEqualTo(Restriction.NONE);
    assertThat(check.alarm(false)).isEmpty();
  }

  @Test
  void aDisputeAboutPositionsSuspendsOnlyANodeThatHasNotServed() {
    var served = new StaleFileCheck();
    served.tick(THREE, THREE, true);

    served.noteDispute(() -> Optional.of("iad-1 has moved"));
    check.noteDispute(() -> Optional.of("iad-1 has moved"));

    assertThat(served.restriction()).isNotEqualTo(Restriction.SUSPENDED);
    assertThat(after(THREE, THREE, false)).isEqualTo(Restriction.SUSPENDED);
    assertThat(check.alarm(false).orElseThrow()).contains("iad-1 has moved");
  }

  @Test
  void itEndsOnceTheDisputeIsSettled() {
    check.noteDispute(() -> Optional.of("iad-1 has moved"));

    check.noteDispute(Optional::empty);

    assertThat(after(THREE, THREE, false)).isEqualTo(Restriction.NONE);
    assertThat(check.alarm(false)).isEmpty();
  }

  @Test
  void aLongerFileAtAPeerHoldsTheRollCallUntilThisNodeHasItToo() {
    assertThat(after(THREE, SEVEN_LISTED, false)).isEqualTo(Restriction.NO_ROLL_CALL);
    assertThat(check.alarm(false)).isPresent();

    assertThat(after(SEVEN_LISTED, SEVEN_LISTED, false)).isEqualTo(Restriction.NONE);
  }

  @Test
  void aWorkingNodeThatGetsTheFileLateServesOnWhileItsLogNamesTheNewMembers() {
    assertThat(after(new SiteSize(3, 7), SEVEN, true)).isEqualTo(Restriction.NO_ROLL_CALL);
    assertThat(check.alarm(true)).isEmpty();
  }

  @Test
  void aNodeThatHasNotServedIsSuspendedUntilItHasTheFile() {
    assertThat(after(THREE, SEVEN, false)).isEqualTo(Restriction.SUSPENDED);

    assertThat(after(SEVEN_LISTED, SEVEN, false)).isEqualTo(Restriction.NONE);
  }

  @Test
  void aNodeThatHasServedStaysSuspendedUntilItsLogNamesTheNewMembers() {
    after(THREE, THREE, true);
    assertThat(after(THREE, SEVEN, false)).isEqualTo(Restriction.SUSPENDED);

    assertThat(after(SEVEN_LISTED, SEVEN, false)).isEqualTo(Restriction.SUSPENDED);
    assertThat(check.alarm(false)).isPresent();
    assertThat(after(SEVEN, SEVEN, false)).isEqualTo(Restriction.NONE);
  }

  /** Every node of a site may show it at once, if they all missed an edit. */
  @Test
  void theAlarmDoesNotSuggestGivingUpTheData() {
    after(THREE, SEVEN, false);

    assertThat(check.alarm(false).orElseThrow()).contains("keep its data").doesNotContain("empty");
  }

  private Restriction after(SiteSize own, SiteSize reported, boolean ready) {
    for (int tick = 0; tick < StaleFileCheck.LISTEN_TICKS; tick++) {
      check.tick(own, reported, ready);
    }
    return check.restriction();
  }
}
