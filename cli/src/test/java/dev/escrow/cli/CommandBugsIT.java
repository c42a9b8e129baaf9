package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of callers' commands. */
@ExtendWith(SharedDemo.Provider.class)
class CommandBugsIT {
  private final SharedDemo demo;

  CommandBugsIT(SharedDemo demo) {
    this.demo = demo;
  }

  /** See journal/bug-withdrawal-of-nothing.md. */
  @Test
  void aWithdrawalThatFoundNothingTakesNothingWhenItIsRunAgain() throws Exception {
    String account = demo.accountWith(5);
    assertThat(demo.client("iad").redeem(account, "job", 5)).isInstanceOf(Reply.Yes.class);
    String chargeback = "withdraw " + account + " 500 --up-to --id chargeback --timeout 60";
    awaitCompleteBalance(account);
    demo.command(Exit.YES, chargeback);
    assertThat(demo.client("iad").purchase(account, "later", 300)).isInstanceOf(Reply.Yes.class);
    awaitCompleteBalance(account);

    for (String site : List.of("iad", "sin")) {
      Run rerun = demo.command(Exit.YES, chargeback + " --json --site=" + site);

      assertThat(rerun.json().path("units").asLong(-1)).isZero();
    }
  }

  @Test
  void itDoesNotCallItsIdUsedUpWhileSomeMemberHasNotHeardOfThat() throws Exception {
    String account = demo.accountWith(5);
    assertThat(demo.client("iad").redeem(account, "job", 5)).isInstanceOf(Reply.Yes.class);
    awaitCompleteBalance(account);
    String atIad = "--at=iad=" + String.join(",", demo.grpc("iad"));

    Run run =
        Run.escrow(
            "withdraw", account, "5", "--up-to", "--id=back", atIad, "--token=" + demo.token());

    assertThat(run.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(run.toString()).contains("the addresses of fra, sin");
  }

  /** See journal/bug-refund-command-in-a-cut.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aWholeChargeIsRefundedAtItsSiteWhileAnotherIsCutOff() throws Exception {
    String account = demo.accountWith(900);
    assertThat(demo.client("iad").redeem(account, "job", 5)).isInstanceOf(Reply.Yes.class);
    demo.cutOff("sin");

    Run whole =
        Run.escrow("refund", account, "job", "--site=iad", "--timeout=3", "--dir", demo.folder);
    demo.command(Exit.YES, "refund " + account + " job --site=iad --total=5 --timeout=60");

    assertThat(KnownBug.showsAs(Exit.UNDECIDED, whole.exit())).isEqualTo(Exit.YES);
  }

  private void awaitCompleteBalance(String account) throws Exception {
    SharedDemo.await(
        "the balance is complete",
        () -> demo.client("iad").balance(account) instanceof Reply.Balance);
  }
}
