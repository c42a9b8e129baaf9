package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** {@code escrow import} on real nodes. */
@ExtendWith(SharedDemo.Provider.class)
final class ImportIT {
  private final SharedDemo demo;
  private final Path file;
  private final String account;

  ImportIT(SharedDemo demo, @TempDir Path folder) {
    this.demo = demo;
    file = folder.resolve("balances.jsonl");
    account = demo.newAccount();
  }

  private void importing(String... members) throws Exception {
    Files.write(
        file,
        Stream.of(members)
            .map(rest -> "{\"account\": \"%s\", %s}".formatted(account, rest))
            .toList());
    demo.command(0, "import " + file + " --batch restore");
  }

  private void awaitRemaining(long units) throws Exception {
    SharedDemo.await(
        units + " units remain",
        () ->
            demo.http("iad", 0).get("/v1/accounts/" + account).json().path("remaining").asLong()
                == units);
  }

  @Test
  void aNewerExportUnderTheSameBatchBuysNoLineTwice() throws Exception {
    String expiring = "\"units\": 1000, \"expires_at\": \"2999-01-01T00:00:00Z\"";
    importing(expiring);

    importing("\"units\": 50", "\"units\": 1000", expiring);

    awaitRemaining(2_050);
  }

  /** See journal/bug-import-froze-again.md. */
  @Test
  void aRerunLeavesAnEmptyAccountThatHasBeenUnfrozenSince() throws Exception {
    Http node = demo.http("iad", 0);
    importing("\"frozen\": true");
    assertThat(node.buy(account, "top-up", 10).outcome()).isEqualTo("200");
    assertThat(node.redeem(account, "early", 1).outcome()).endsWith("frozen");
    demo.command(0, "unfreeze " + account);

    importing("\"frozen\": true");

    assertThat(node.redeem(account, "job", 1).outcome()).isEqualTo("200");
  }

  @Test
  void anAccountInDebtIsFrozenUntilItsRepeatedPurchaseHasPaidForThat() throws Exception {
    Http node = demo.http("iad", 0);
    importing("\"units\": -900");
    assertThat(node.buy(account, "unarchived", 1_000).outcome()).isEqualTo("200");
    assertThat(node.redeem(account, "early", 1_000).outcome()).endsWith("frozen");

    importing("\"units\": -900");
    importing("\"units\": -900");

    awaitRemaining(100);
    assertThat(node.redeem(account, "job", 100).outcome()).isEqualTo("200");

    demo.command(0, "freeze " + account);
    demo.command(Exit.NO, "import " + file + " --batch restore");
    assertThat(node.redeem(account, "late", 1).outcome()).endsWith("frozen");
  }
}
