package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.cli.UpgradeSurvey.Site;
import dev.escrow.cli.UpgradeSurvey.State;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeSurveyTest {
  private static final Site WAITING = new Site("iad", 11, 11, List.of(), List.of());
  private static final Site ACCEPTED = new Site("fra", 11, 12, List.of(), List.of("fra-2"));
  private static final Site UPGRADED = new Site("fra", 12, 12, List.of(), List.of("fra-2"));
  private static final Site PARTLY_OLD = new Site("sin", 11, 11, List.of("sin-0"), List.of());
  private static final Site SILENT = new Site("syd", 0, 0, List.of(), List.of("syd-0"));

  @Test
  void anOlderNodeOrASilentSiteKeepsAnUpgradeFromBeginning() {
    assertThat(survey(WAITING).state()).isEqualTo(State.READY);
    assertThat(survey(WAITING, PARTLY_OLD).state()).isEqualTo(State.BLOCKED);
    assertThat(survey(WAITING, SILENT).state()).isEqualTo(State.BLOCKED);
  }

  @Test
  void soDoesASitesOldHold() {
    var holding = new Site("fra", 11, 11, List.of(), List.of(), List.of("holds are open"));

    assertThat(survey(WAITING, holding).state()).isEqualTo(State.BLOCKED);
    assertThat(survey(WAITING, holding).describe()).contains("holds are open");
  }

  @Test
  void anUpgradeThatHasBegunGoesOnAtTheSitesThatAreReady() {
    UpgradeSurvey survey = survey(WAITING, ACCEPTED, PARTLY_OLD, SILENT);

    assertThat(survey.state()).isEqualTo(State.FINALIZING);
    assertThat(survey.sitesReadyToAccept()).containsExactly("iad");
  }

  @Test
  void anUpgradeIsCompleteDespiteADeadNodeButNotWithASilentSite() {
    assertThat(survey(UPGRADED).state()).isEqualTo(State.COMPLETE);
    assertThat(survey(UPGRADED, SILENT).state()).isEqualTo(State.BLOCKED);
    assertThat(new UpgradeSurvey(0, List.of(SILENT)).state()).isEqualTo(State.BLOCKED);
  }

  private static UpgradeSurvey survey(Site... sites) {
    return new UpgradeSurvey(12, List.of(sites));
  }
}
