package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.placement.Layered;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UpgradeTest {
  private static final int OLD = ProtocolVersion.OLDEST;
  private static final int NEW = OLD + 1;

  private final Sites sites = new Sites(3, 50, new Layered());

  UpgradeTest() {
    sites.version = OLD;
    sites.meet();
  }

  @Test
  void aVersionBecomesActiveOnlyOnceEverySiteHasAcceptedIt() {
    accept(0, 1);
    assertThat(activeVersions()).containsOnly(OLD);
    assertThat(sites.ledger(2).site.upgrade.target()).isEqualTo(NEW);

    accept(2);
    assertThat(activeVersions()).containsOnly(NEW);
  }

  @Test
  void aSiteThatMissesAnAcceptanceFollowsASenderThatHasActivated() {
    accept(0, 1);
    sites.versions.put(2, NEW);
    sites.elapse(0);
    sites.deliver(2, 0, Lane.URGENT);
    assertThat(sites.ledger(1).activeVersion()).isEqualTo(OLD);

    sites.send(0, new Request.Balance(Sites.key("acme")));
    sites.deliver(0, 1, Lane.URGENT);

    assertThat(sites.ledger(1).activeVersion()).isEqualTo(NEW);
  }

  @Test
  void aSiteThatIsCutOffHoldsUpTheUpgradeUntilItIsFenced() {
    sites.isolate(2);
    accept(0, 1, 2);
    assertThat(activeVersions()).containsOnly(OLD);

    sites.settle(0, new Request.Fence(2, false));
    sites.elapse(0);

    assertThat(activeVersions()).containsExactly(NEW, NEW, OLD);
  }

  @Test
  void aSiteThatJoinsLaterReadsNoMessageUntilItHasAcceptedTheVersion() {
    accept(0, 1, 2);
    int newcomer = sites.join();
    sites.runUntilQuiet();
    assertThat(sites.ledger(newcomer).streams().cursor(0, Lane.URGENT)).isZero();
    assertThat(sites.ledger(newcomer).site.upgrade.target()).isEqualTo(NEW);

    accept(newcomer);

    assertThat(sites.ledger(newcomer).streams().cursor(0, Lane.URGENT)).isPositive();
    assertThat(activeVersions()).containsOnly(NEW);
  }

  private void accept(int... accepting) {
    IntStream.of(accepting).forEach(site -> sites.versions.put(site, NEW));
    sites.elapse(0);
    sites.runUntilQuiet();
  }

  private List<Integer> activeVersions() {
    return IntStream.range(0, sites.count())
        .mapToObj(site -> sites.ledger(site).activeVersion())
        .toList();
  }
}
