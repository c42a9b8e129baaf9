package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.ledger.membership.Retirement.Stage;
import dev.escrow.node.AdminApi;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** In each random story a site retires under load, crashes and cuts, and its callers move on. */
@Tag("long")
class RetirementTest {
  @Test
  void aSiteRetiresWithNothingWrittenOffAndEveryBalanceExact() {
    IntStream.range(0, Integer.getInteger("seeds", 8))
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> new Tale(seed).play())
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  private static final class Tale extends StormyCluster {
    private static final int ACCOUNTS = 8;
    private static final long RETENTION_SECONDS = 20;

    /** What each account has left, by its callers' answers. */
    private final long[] remaining = new long[ACCOUNTS];

    private int jobs;
    private int openCalls;

    Tale(long seed) {
      super(seed, RETENTION_SECONDS);
    }

    void play() {
      startSitesUpTo(founders);
      for (int account = 0; account < ACCOUNTS; account++) {
        remaining[account] = account == 0 ? 1_000_000_000 : 300;
        assertThat(call(0, Call.purchase(name(account), "opening", remaining[account])))
            .isInstanceOf(Reply.Yes.class);
      }
      stormy = true;
      load();
      storm();
      pass(random.nextInt(2000));
      order("the retirement is taken", AdminApi::retire);
      pass(random.nextInt(5000));
      stormy = false;
      await("the site holds nothing", () -> ledger(doomed).retirement() == Stage.AWAITING_EXPIRY);
      await("the site closes", () -> ledger(doomed).retirement() == Stage.CLOSED);

      stormy = true;
      load();
      storm();
      order("the site leaves", AdminApi::leave);
      pass(random.nextInt(3000));
      stormy = false;
      await("the others settle", () -> survivors().allMatch(this::isSettled) && openCalls == 0);
      await("the site stops", () -> ledger(doomed).isFenced());
      pass(2000);
      IntStream.range(0, ACCOUNTS).forEach(this::audit);
    }

    /** An order needs every site, so the storm ends if it leaves no moment for one. */
    private void order(String goal, BiConsumer<AdminApi, Consumer<Reply>> order) {
      long calmNanos = world.nanos() + 3_000_000_000L;
      Stage before = ledger(doomed).retirement();
      await(
          goal,
          () -> {
            stormy &= world.nanos() < calmNanos;
            ask(doomed, (at, done) -> order.accept(at.node().orders(), done));
            return ledger(doomed).retirement() != before;
          });
    }

    private boolean isSettled(int site) {
      return ledger(site).topology().roster().isFenced(doomed) && !ledger(site).isCounting();
    }

    private void load() {
      if (!stormy) return;
      world.schedule(random.nextLong(40_000_000), this::load);
      boolean hasCallers = ledger(doomed).retirement().compareTo(Stage.CLOSED) < 0;
      int site = hasCallers ? random.nextInt(founders) : anySurvivor();
      String home = wan.sites().get(site);
      int account = random.nextInt(ACCOUNTS);
      String minted = MintedId.mint(home, world.wallMillis(), random);
      String id = random.nextBoolean() ? "job-" + jobs++ : minted;
      long units = 2L + random.nextInt(10);
      switch (random.nextInt(8)) {
        case 0 ->
            persist(
                site, account, Call.purchase(name(account), id, 5 * units), 5 * units, () -> {});
        case 1 ->
            persist(
                site,
                account,
                Call.hold(name(account), minted, units, 3600),
                0,
                () ->
                    persist(
                        anySurvivor(),
                        account,
                        Call.capture(name(account), home, minted, 1),
                        -1,
                        () -> {}));
        case 2 ->
            persist(
                site,
                account,
                Call.redeem(name(account), id, units),
                -units,
                () ->
                    persist(
                        anySurvivor(), account, Call.refund(name(account), id, 2), 2, () -> {}));
        default -> persist(site, account, Call.redeem(name(account), id, units), -units, () -> {});
      }
    }

    /** Sends the call, and retries it at other sites until it is decided. */
    private void persist(int site, int account, Call call, long change, Runnable afterYes) {
      List<Reply> replies = new ArrayList<>();
      openCalls++;
      send(site, (at, done) -> submit(at, call, done), replies::add);
      world.schedule(
          1_200_000_000,
          () -> {
            openCalls--;
            Code code =
                replies.isEmpty()
                    ? Code.UNAVAILABLE
                    : replies.getFirst() instanceof Reply.Problem problem ? problem.code() : null;
            if (code == null) {
              remaining[account] += change;
              afterYes.run();
            } else if (code.unresolved() || code == Code.CUT_OFF) {
              persist(anySurvivor(), account, call, change, afterYes);
            } else if (code == Code.INSUFFICIENT) {
              assertThat(account).as("the account that is refused").isNotZero();
            } else {
              assertThat(code).as("%s", call).isEqualTo(Code.EXPIRED);
              assertThat(call.kind()).isNotIn(Call.Kind.CAPTURE, Call.Kind.REFUND);
              assertThat(call.id()).contains(wan.sites().get(doomed));
            }
          });
    }

    private int anySurvivor() {
      return (doomed + 1 + random.nextInt(founders - 1)) % founders;
    }

    private void audit(int account) {
      for (int site : survivors().toArray()) {
        assertThat(ledger(site).writtenOff(0).losses()).isEmpty();
        assertThat(ledger(site).suspended()).isEmpty();
        assertThat(ledger(site).lacksQuorum()).isFalse();
      }
      String name = name(account);
      assertThat(((Reply.Balance) call(anySurvivor(), Call.balance(name))).remaining())
          .isEqualTo(remaining[account]);
      assertThat(call(anySurvivor(), Call.lookup(name, "never")))
          .extracting("code")
          .isEqualTo(Code.NOT_FOUND);
      assertThat(call(anySurvivor(), Call.purchase(name, "last", 1))).isInstanceOf(Reply.Yes.class);
      assertThat(call(anySurvivor(), Call.redeem(name, "rest", remaining[account] + 1)))
          .isInstanceOf(Reply.Yes.class);
      assertThat(call(anySurvivor(), Call.redeem(name, "more", 1)))
          .extracting("code")
          .isEqualTo(Code.INSUFFICIENT);
    }
  }
}
