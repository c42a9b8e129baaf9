package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Reply;
import dev.escrow.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites whose nodes' cluster files give different retention periods. */
class RetentionSettingTest {
  private static final long DAY = 86_400;
  private static final long TYPO = 8;
  private static final long LONG_AFTER_THE_TYPO_MILLIS = 60_000;
  private static final Reply.Yes CHARGED = new Reply.Yes(1, LoneSite.NAME, false);
  private static final Reply.Yes REPLAYED = new Reply.Yes(1, LoneSite.NAME, true);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneMistypedFileDropsNoIdWhenItsNodeLeads(boolean anotherNodeIsDown) {
    LoneSite site = siteWithOneJob(DAY, DAY, DAY);
    site.editRetention(2, TYPO);
    site.handOutFile();
    site.makeLeader(2);
    site.losePower(anotherNodeIsDown ? List.of(0) : List.of());

    assertThat(retryMuchLater(site)).isEqualTo(REPLAYED);
    assertThat(site.leader()).isEqualTo(2);
    assertThat(site.alarms(2)).singleElement().asString().contains("retention_s of 8", "86400");
    assertThat(site.alarms(1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aMistypedFileDoesNotSetTheFigureOfANewSite(int mistyped) {
    Long[] figures = {DAY, DAY, DAY};
    figures[mistyped] = TYPO;
    assertThat(retryMuchLater(siteWithOneJob(figures))).isEqualTo(REPLAYED);
  }

  @Test
  void aNewSiteWithNoMajorityForAnyFigureTakesTheLongest() {
    assertThat(retryMuchLater(siteWithOneJob(TYPO, DAY))).isEqualTo(REPLAYED);
    assertThat(retryMuchLater(siteWithOneJob(DAY, TYPO))).isEqualTo(REPLAYED);
  }

  @Test
  void aMajorityOfFilesChangesTheFigureEvenAgainstTheLeaders() {
    LoneSite site = siteWithOneJob(DAY, DAY, DAY);
    int leader = site.leader();
    site.members().stream()
        .filter(node -> node != leader)
        .forEach(node -> site.editRetention(node, TYPO));
    site.handOutFile();
    assertThat(retryMuchLater(site)).isEqualTo(CHARGED);
    assertThat(site.alarms(leader)).singleElement().asString().contains("retention_s");

    site.editRetention(leader, TYPO);
    site.handOutFile();
    site.pass(100);
    assertThat(site.members()).allMatch(node -> site.alarms(node).isEmpty());
  }

  private static LoneSite siteWithOneJob(Long... retentionSeconds) {
    var site = new LoneSite(1, Store.Settings.DEFAULTS, List.of(retentionSeconds));
    site.buy(100);
    assertThat(site.ask(site.leader(), LoneSite.job(0))).isEqualTo(CHARGED);
    return site;
  }

  private static Reply retryMuchLater(LoneSite site) {
    site.pass(LONG_AFTER_THE_TYPO_MILLIS);
    return site.ask(site.leader(), LoneSite.job(0));
  }
}
