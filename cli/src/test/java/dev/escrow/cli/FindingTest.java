package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FindingTest {
  private static final Map<String, Long> HELD = Map.of("iad", 4L, "fra", 3L);
  private static final Reply BALANCE = new Reply.Balance(10, 3, HELD);
  private static final Reply AT_IAD = new Reply.LocalBalance("iad", 4);
  private static final Reply AT_FRA = new Reply.LocalBalance("fra", 3);

  @Test
  void anAccountThatAddsUpEverywhereIsSound() {
    assertThat(verdict(BALANCE, AT_FRA)).isEqualTo("sound");
  }

  @Test
  void aMissingUnitIsFound() {
    assertThat(verdict(new Reply.Balance(11, 3, HELD), AT_FRA)).isEqualTo("unsound");
  }

  @Test
  void aSiteThatDisagreesIsFound() {
    assertThat(verdict(BALANCE, new Reply.LocalBalance("fra", 4))).isEqualTo("unsound");
  }

  @Test
  void whatCannotBeSeenIsNotCalledSound() {
    assertThat(verdict(new Reply.PartialBalance(HELD), AT_FRA)).isEqualTo("unchecked");
    assertThat(verdict(BALANCE, new Reply.Problem(Code.UNAVAILABLE, ""))).isEqualTo("unchecked");
    assertThat(Finding.of("acme", BALANCE, Map.of("iad", AT_IAD)).verdict()).isEqualTo("unchecked");
  }

  @Test
  void aBalanceBehindABacklogIsUncheckedAndPrintsItsTotals() {
    Reply balance =
        new Reply.PartialBalance(HELD, Optional.of(new Reply.UncheckedTotals(10, 3, 2)));

    assertThat(verdict(balance, AT_FRA)).isEqualTo("unchecked");
    assertThat(Output.toJson(balance).toString())
        .contains("\"purchased\":10", "\"remaining\":7", "\"unchecked\":2", "\"complete\":false");
  }

  @Test
  void anAccountThatIsSpentBetweenTheReadingsIsSound() {
    Reply later = new Reply.Balance(10, 5, Map.of("iad", 4L, "fra", 1L));
    assertThat(withFraHolding(2, later).verdict()).isEqualTo("sound");
  }

  @Test
  void aDisagreementWhileRightsMoveIsNeitherSoundNorUnsound() {
    Reply later = new Reply.Balance(10, 3, Map.of("iad", 5L, "fra", 2L));
    assertThat(withFraHolding(7, later).verdict()).isEqualTo("unchecked");
  }

  @Test
  void aSiteIsUnsoundOnlyIfItDisagreesTwiceInTheSameWay() {
    Finding first = withFraHolding(7, BALANCE);
    Finding second = first.followedBy(withFraHolding(6, BALANCE));

    assertThat(second.verdict()).isEqualTo("unchecked");
    assertThat(second.followedBy(withFraHolding(6, BALANCE)).verdict()).isEqualTo("unsound");
  }

  @Test
  void aBalanceThatDoesNotAddUpIsUnsoundEvenInUse() {
    Finding overspent = withFraHolding(3, new Reply.Balance(10, 4, HELD));
    assertThat(withFraHolding(7, BALANCE).followedBy(overspent).verdict()).isEqualTo("unsound");
  }

  private static Finding withFraHolding(long held, Reply later) {
    return Finding.of(
        "acme", BALANCE, Map.of("iad", AT_IAD, "fra", new Reply.LocalBalance("fra", held)), later);
  }

  private static String verdict(Reply balance, Reply atFra) {
    return Finding.of("acme", balance, Map.of("iad", AT_IAD, "fra", atFra)).verdict();
  }
}
