package dev.escrow.archive;

import static dev.escrow.api.Event.Type.DUPLICATE;
import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static dev.escrow.api.Event.Type.REFUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Event;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What examples/invoices.py makes of an archive. */
class InvoicesTest {
  private final Path folder;

  InvoicesTest(@TempDir Path folder) {
    this.folder = folder;
  }

  private static Event event(Event.Type type, String account, long refunded) {
    return new Event("east", 1, Instant.ofEpochSecond(1), type, account, "", "ref", 10, refunded);
  }

  private List<String> invoicesOf(Event... events) throws Exception {
    try (var archive = new Archive(folder)) {
      archive.change(tables -> tables.append(List.of(events)));
      archive.commit();
    }
    Process script =
        new ProcessBuilder(
                "python3",
                "../examples/invoices.py",
                folder.toString(),
                "1970-01",
                "--price=1",
                "--draft")
            .redirectErrorStream(true)
            .start();
    List<String> lines = script.inputReader().lines().toList();
    assertThat(script.waitFor()).as("%s", lines).isZero();
    return lines.subList(1, lines.size());
  }

  @Test
  void aJobThatTwoSitesChargedAndRefundedCostsNothing() throws Exception {
    Event charge = event(REDEMPTION, "007", 0);
    Event refund = event(REFUND, "007", 0);

    assertThat(invoicesOf(charge, refund, charge, refund, event(DUPLICATE, "007", 10)))
        .containsExactly("'007,0,10,10,0,0,0.00");
  }

  @Test
  void anAccountThatLooksLikeADateIsMarkedAsText() throws Exception {
    assertThat(invoicesOf(event(PURCHASE, "Mar-1", 0))).containsExactly("'Mar-1,10,0,0,0,0,0.00");
  }
}
