package dev.escrow.raft.shared;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;
import static dev.escrow.raft.shared.Appointments.OUTWAIT_NANOS;
import static dev.escrow.raft.shared.Appointments.SILENCE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.raft.shared.Appointments.Volunteer;
import dev.escrow.raft.shared.Backing.Ping;
import dev.escrow.raft.shared.Backing.Resign;
import dev.escrow.raft.shared.Item.Appoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppointmentsTest {
  private static final List<Volunteer> TEAM =
      List.of(new Volunteer(0, 10), new Volunteer(1, 11), new Volunteer(2, 12));

  private final Appointments part = new Appointments(new Appoint(0, 1, 0, 10, false), 0);

  @Test
  void aNewSequencerBacksTheSamePrimaryAfterOneRound() {
    Ping ping = new Ping(1, 77, true);
    part.ping(ping, 5, 0);
    assertThat(part.confirmed(4)).isEmpty();
    assertThat(part.confirmed(5)).contains(ping);
    assertThat(part.decide(TEAM, SILENCE_NANOS - 1)).isEmpty();
  }

  @Test
  void aHandOverWaitsForNothing() {
    part.ping(new Ping(1, 0, true), 1, 0);
    part.resign(new Resign(1, true, 2), 0);
    assertThat(appoint(TEAM, 0)).isEqualTo(new Appoint(0, 2, 2, 12, true));
    part.ping(new Ping(2, 0, false), 2, 0);
    assertThat(part.confirmed(2)).contains(new Ping(2, 0, false));
  }

  @Test
  void aNewHeirMayStandStillAsLongAsABusyPrimaryUnlessItHangsUp() {
    part.resign(new Resign(1, true, 2), 0);
    appoint(TEAM, 0);
    assertThat(part.decide(TEAM, Appointments.LONGEST_BUSY_NANOS - 1)).isEmpty();
    assertThat(part.decide(TEAM, Appointments.LONGEST_BUSY_NANOS)).isPresent();

    var other = new Appointments(new Appoint(0, 1, 0, 10, false), 0);
    other.resign(new Resign(1, true, 2), 0);
    other.applied(other.decide(TEAM, 0).orElseThrow(), 0);
    other.hungUp(2);
    assertThat(other.decide(TEAM, 1)).isPresent();
  }

  @Test
  void afterAHangUpTheSuccessorLeadsAtOnceAndIsBackedLater() {
    part.hungUp(0);
    assertThat(appoint(TEAM, 0).node()).isEqualTo(1);
    part.ping(new Ping(2, 0, false), 1, OUTWAIT_NANOS - 1);
    assertThat(part.confirmed(1)).isEmpty();
    part.ping(new Ping(2, 1, false), 2, OUTWAIT_NANOS);
    assertThat(part.confirmed(2)).isPresent();
  }

  @Test
  void aPrimaryThatShowsAnotherRunIsReplacedAtOnce() {
    assertThat(appoint(List.of(new Volunteer(0, 99)), 0).run()).isEqualTo(99);
  }

  @Test
  void aLoneVolunteerIsAppointedAgainOnlyIfItHasResigned() {
    assertThat(part.decide(TEAM.subList(0, 1), SILENCE_NANOS)).isEmpty();
    part.resign(new Resign(1, true, NOBODY), SILENCE_NANOS);
    assertThat(appoint(TEAM.subList(0, 1), SILENCE_NANOS).epoch()).isEqualTo(2);
  }

  @Test
  void silentVolunteersTakeTurns() {
    List<Integer> nodes = new ArrayList<>();
    for (int turn = 1; turn <= 4; turn++) {
      nodes.add(appoint(TEAM, turn * SILENCE_NANOS).node());
    }
    assertThat(nodes).containsExactly(1, 2, 0, 1);
  }

  @Test
  void replacingALivePrimaryMakesTheSequencerMorePatientForAWhile() {
    appoint(TEAM, SILENCE_NANOS);
    part.heardEpoch(1, SILENCE_NANOS + 1);
    assertThat(part.decide(TEAM, 2 * SILENCE_NANOS)).isEmpty();

    long soon = 50 * SILENCE_NANOS;
    part.ping(new Ping(2, 0, true), 1, soon);
    assertThat(part.decide(TEAM, soon + SILENCE_NANOS)).isEmpty();

    long later = 1_300 * SILENCE_NANOS;
    part.ping(new Ping(2, 0, true), 1, later);
    assertThat(part.decide(TEAM, later + SILENCE_NANOS)).isPresent();
  }

  private Appoint appoint(List<Volunteer> volunteers, long nanos) {
    Appoint appoint = part.decide(volunteers, nanos).orElseThrow();
    assertThat(part.decide(volunteers, nanos + SILENCE_NANOS)).as("a second at once").isEmpty();
    part.applied(appoint, nanos);
    return appoint;
  }
}
