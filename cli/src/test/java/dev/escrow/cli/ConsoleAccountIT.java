package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The console's panel for one account must not mislead. */
@ExtendWith(SharedDemo.Provider.class)
final class ConsoleAccountIT {
  @AutoClose private final Browser browser = new Browser();
  private final SharedDemo demo;
  private final String account;

  ConsoleAccountIT(SharedDemo demo) {
    this.demo = demo;
    account = demo.accountWith(900);
  }

  @Test
  void theFiguresKeepTheirAccountsNameWhileAnotherIsTyped() throws Exception {
    watch();

    browser.enter("#account", "no such name");

    assertThat(browser.text("#totals")).contains("900");
    assertThat(browser.text("#rights h2")).contains(account);
  }

  @Test
  void aFrozenAccountIsShownAsFrozen() throws Exception {
    assertThat(demo.client("iad").freeze(account)).isInstanceOf(Reply.Freeze.class);

    watch();

    browser.await("#books.warn", "It is frozen at iad.*");
  }

  @Test
  void refundsAndWithdrawalsAreToldFromPurchasesAndRedemptions() throws Exception {
    demo.client("iad").redeem(account, "job", 100);
    demo.client("iad").refund(account, "job", 100);
    demo.client("iad").call(Call.withdraw(account, "rest", 800));

    watch();

    browser.await("#books", ".*includes 100 refunded.*includes 800 withdrawn.*");
    browser.await("#events", ".*withdrawal-800rest.*refund[+]100.*");
    browser.await("#events li:nth-child(2) span:last-child", ".+");
  }

  @Test
  void theAccountIsStillWatchedAfterAReload() throws Exception {
    watch();
    browser.reload();
    browser.await("#rights h2", account + ".*");
  }

  @Test
  void theSiteThatIsCutOffIsTheOneThatIsNamed() throws Exception {
    watch();
    demo.cutOff("iad");
    browser.await("#books", ".*without a reply from iad[.]");
  }

  @Test
  void theDemosButtonsTakeNoInvalidName() throws Exception {
    watch();
    browser.enter("#account", "acme corp");
    browser.click("#buy");

    assertThat(browser.run("return sessionStorage.account")).isEqualTo(account);
  }

  @Test
  void aTabWhoseTokenIsRevokedSaysSoAndStopsAsking() throws Exception {
    watch();
    browser.run(
        """
        window.fetch = async (url) => {
          if (url.includes("/v1/")) window.asked++;
          return Response.json({ detail: "revoked" }, { status: 401 });
        };
        """);
    browser.await("#refusal", "revoked");

    String overTheLongestPeriod =
        "window.asked = 0; return new Promise((tell) => setTimeout(() => tell(asked), 2500));";
    assertThat(browser.run(overTheLongestPeriod)).isEqualTo("0");
  }

  @Test
  void aTokenThatWasPastedWronglyIsExplained() throws Exception {
    browser.open(demo.console().resolve("/console"));
    browser.await("#sign-in h2", "Sign in");
    browser.enter("#token", "  ");
    browser.await("#refusal", ".*only spaces.*");
    browser.enter("#token", "“token”");
    browser.await("#refusal", ".*curly quotes.*");
  }

  private void watch() throws Exception {
    browser.open(demo.console());
    browser.await("#site-iad", ".+");
    browser.enter("#account", account);
    browser.await("#totals", ".*900.*");
    assertThat(browser.errors()).isEmpty();
  }
}
