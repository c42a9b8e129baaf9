package dev.escrow.server.ingress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.escrow.api.Call;
import dev.escrow.server.ingress.HotAccounts.Heat;
import java.util.List;
import org.junit.jupiter.api.Test;

class HotAccountsTest {
  private static final long SECOND = 1_000_000_000;

  private final HotAccounts accounts = new HotAccounts(0);

  @Test
  void aQuietNodeCountsEveryValidRedemptionAndThenForgets() {
    accounts.notice(Call.redeem("acme", "a", 1), 0);
    accounts.notice(Call.redeem("acme", "b", 1), SECOND);
    accounts.notice(Call.purchase("acme", "c", 1), SECOND);
    accounts.notice(Call.redeem("<script>", "d", 1), SECOND);

    assertThat(accounts.hottest(4 * SECOND)).containsExactly(new Heat("acme", 0.5));
    assertThat(accounts.hottest(8 * SECOND)).isEmpty();
  }

  /** The margins are over six standard deviations of the sampling. */
  @Test
  void hotAccountsStandOutFromAMillionColdOnes() {
    for (int i = 0; i < 2_000_000; i++) {
      String account = i % 10 < 4 ? "first" : i % 10 == 4 ? "second" : "cold-" + i;
      accounts.notice(Call.redeem(account, "id", 1), SECOND);
    }

    List<Heat> hottest = accounts.hottest(4 * SECOND);
    assertThat(hottest).map(Heat::account).startsWith("first", "second");
    assertThat(hottest.get(0).perSecond()).isCloseTo(200_000, withinPercentage(20));
    assertThat(hottest.get(1).perSecond()).isCloseTo(50_000, withinPercentage(40));
  }
}
