package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bench.demo.Order;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The console in a real browser, against real nodes. */
@ExtendWith(SharedDemo.Provider.class)
final class ConsoleIT {
  @AutoClose private final Browser browser = new Browser();
  private final SharedDemo demo;

  ConsoleIT(SharedDemo demo) {
    this.demo = demo;
  }

  @AfterEach
  void thePageMadeNoMistake() throws Exception {
    demo.fault(new Order.Load(false));
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void aNewcomerLoadsCutsKillsAndHeals() throws Exception {
    browser.open(demo.console());
    browser.await("#health", "Every site is well");
    assertThat(browser.address()).doesNotContain(demo.token());

    browser.click("#load");
    browser.await("#figures dd", "[1-9].*");
    browser.await("#hottest button", "aurora.*");
    browser.click("#hottest button");
    browser.await("#held-sin", "sin[1-9].*");
    browser.await("#quantiles", "p50 [≤>].*");
    browser.click("#load");

    browser.click("#cut");
    browser.await("#site-sin", ".*cut off from iad, fra.*");
    browser.await("#link-iad-sin", ".*cut");

    browser.click("#kill");
    browser.await("#story", "Killed sin-.*");
    String killed = browser.text("#story").split("[ .]", -1)[1];
    browser.await("#site-sin", ".*no answer from " + killed + ".*");
    browser.await("#site-sin td:nth-child(2)", "(?!" + killed + ")sin-.");

    browser.click("#mend");
    browser.await("#health", "Every site is well");
  }

  @Test
  void anOperatorSignsInAndWatchesAnAccountAfterThePagesNodeHasDied() throws Exception {
    String account = demo.accountSpreadWith(900);
    browser.open(demo.console().resolve("/console"));
    browser.await("#sign-in h2", "Sign in");
    browser.enter("#token", "guess");
    browser.await("#refusal", ".+");
    browser.enter("#token", demo.token());
    browser.await("#health", "Every site is well");
    assertThat(browser.text("#demo")).as("the buttons, without the demo's link").isEmpty();

    demo.fault(new Order.Kill("iad", "0"));
    browser.await("#site-iad", ".*no answer from iad-0.*");
    browser.enter("#account", account);
    SharedDemo.await(
        "the page shows what fra holds",
        () -> browser.text("#held-fra").equals("fra" + demo.held("fra", account)));
  }

  /** The demo cannot grow, so a site is added to the layout that the page reads. */
  @Test
  void anAccountIsStillWatchedAfterASiteIsAdded() throws Exception {
    String account = demo.accountSpreadWith(900);
    browser.open(demo.console());
    browser.await("#health", "Every site is well");
    browser.enter("#account", account);
    browser.await("#held-fra", "fra[1-9].*");

    browser.run(
        """
        const fetchFromNode = window.fetch;
        window.fetch = async (url, options) => {
          const response = await fetchFromNode(url, options);
          if (!url.endsWith("/v1/cluster")) return response;
          const { sites } = await response.json();
          sites.push({ ...sites.at(-1), name: "ord", steward: false });
          sites.forEach((site) => (site.rtt_ms = [...site.rtt_ms, 100]));
          return Response.json({ sites });
        };
        """);
    browser.await("#held-ord", "ord[0-9].*");
  }
}
