package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The ways in which the console's panel for one account misleads. */
@ExtendWith(SharedDemo.Provider.class)
final class ConsoleBugsIT {
  @AutoClose private final Browser browser = new Browser();
  private final SharedDemo demo;
  private final String account;

  ConsoleBugsIT(SharedDemo demo) {
    this.demo = demo;
    account = demo.accountWith(900);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void theFiguresKeepTheirAccountsNameWhileAnotherIsTyped() throws Exception {
    watch();

    browser.enter("#account", "no such name");

    boolean isUnnamed =
        browser.text("#totals").contains("900") && !browser.text("#rights").contains(account);
    KnownBug.showsIf(isUnnamed, "the figures stand under the other name");
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aFrozenAccountIsShownAsFrozen() throws Exception {
    assertThat(demo.client("iad").freeze(account)).isInstanceOf(Reply.Freeze.class);

    watch();

    KnownBug.showsIf(!browser.text("#rights").matches("(?is).*frozen.*"), "nothing says so");
  }

  private void watch() throws Exception {
    browser.open(demo.console());
    browser.await("#site-iad", ".+");
    browser.enter("#account", account);
    browser.await("#totals", ".*900.*");
    assertThat(browser.errors()).isEmpty();
  }
}
