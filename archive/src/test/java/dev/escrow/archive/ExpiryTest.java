package dev.escrow.archive;

import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What is withdrawn of 100 units that have expired, while their account is in use. */
class ExpiryTest {
  private static final long EXPIRY_MILLIS = 100;
  private static final Instant BEFORE_EXPIRY = Instant.ofEpochMilli(EXPIRY_MILLIS - 1);
  private static final List<String> ACCOUNTS = List.of(FakeAccount.NAME);

  @AutoClose private final Archive archive;
  private final FakeAccount acme = new FakeAccount();

  ExpiryTest(@TempDir Path folder) throws IOException {
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of(acme.feed.site)));
    acme.buyUntil(EXPIRY_MILLIS, "lot", 100);
  }

  private void catchUp() {
    acme.feed.throughMillis += 5_000;
    acme.feed.copyTo(archive);
  }

  private List<String> accountsDue() {
    return archive.call(tables -> tables.lots().accountsDue(acme.feed.throughMillis, "", 1));
  }

  private List<Expiry> hold(Function<Call, Reply> cluster) {
    catchUp();
    return Expirer.hold(cluster, archive, accountsDue());
  }

  private void finish(List<Expiry> expiries) {
    catchUp();
    Expirer.finish(archive, expiries, Expirer.dueLots(archive, ACCOUNTS));
  }

  private void expire() {
    finish(hold(acme::answer));
  }

  private void assertThatItEndsWith(long units) {
    expire();
    expire();
    catchUp();
    assertThat(acme.remaining()).isEqualTo(units);
    assertThat(acme.available()).isEqualTo(units);
    assertThat(accountsDue()).isEmpty();
  }

  /** One round, in which that happens just before the expirer's call with that number. */
  private void expireAmid(int number, Runnable action) {
    var calls = new AtomicInteger();
    finish(
        hold(
            call -> {
              if (calls.getAndIncrement() == number) {
                action.run();
              }
              return acme.answer(call);
            }));
    assertThat(calls).hasValueGreaterThan(number);
  }

  @Test
  void aCaptureJustBeforeTheWithdrawalComesOffTheNextLot() {
    acme.buyUntil(100_000, "next lot", 100);
    acme.add(PURCHASE, "lasting", 1_000);
    List<Expiry> held = hold(acme::answer);
    catchUp();
    acme.feed.addCapture(acme.feed.throughMillis, FakeAccount.NAME, "job", 10, null);
    Expirer.finish(archive, held, Expirer.dueLots(archive, ACCOUNTS));
    acme.feed.throughMillis += 100_000;

    assertThatItEndsWith(1_000);
  }

  /** Nothing expires after a write-off until the account has been compared with the cluster. */
  private void writeOff(long units) {
    acme.add(Event.Type.WRITE_OFF, "", units);
    catchUp();
    archive.change(tables -> tables.coverage().markReconciled(FakeAccount.NAME));
  }

  /** See journal/bug-purchase-hides-behind-a-write-off.md. */
  @Test
  void aPurchaseFromAfterAWriteOffExpiresWhole() {
    expire();
    acme.buyUntil(1_000_000, "yearly", 3_000);
    writeOff(997);
    acme.buyUntil(100_000, "later", 300);
    acme.feed.throughMillis += 100_000;

    expire();

    assertThat(acme.remaining()).isEqualTo(2_003);
  }

  /** The job is booked on the written-off lot, but without a credit the later one has paid. */
  @Test
  void butAJobAfterTheWriteOffHasUsedIt() {
    expire();
    acme.buyUntil(50_000, "lost", 300);
    acme.buyUntil(1_000_000, "yearly", 300);
    acme.add(PURCHASE, "lasting", 1_000);
    writeOff(300);
    acme.buyUntil(100_000, "later", 300);
    acme.add(REDEMPTION, "job", 200);
    acme.feed.throughMillis += 100_000;

    expire();

    assertThat(acme.remaining()).isEqualTo(1_300);
  }

  @Test
  void allOfAnIdleAccountsLotsTakeFourCallsAndAreNamedAfterTheSoonest() {
    acme.add(PURCHASE, "lasting", 900);
    for (int i = 1; i <= 500; i++) {
      acme.buyUntil(2_000, "lot-" + i, i);
    }
    var calls = new AtomicInteger();

    finish(
        hold(
            call -> {
              calls.incrementAndGet();
              return acme.answer(call);
            }));

    assertThat(calls).hasValue(4);
    assertThat(acme.remaining()).isEqualTo(900);
    assertThatItEndsWith(900);
    assertThat(acme.feed.events.getLast().id()).startsWith("expiry:" + FakeFeed.refOf("lot") + ":");
  }

  /** See journal/bug-expiry-spared-the-wrong-purchase.md. */
  @Test
  void aHoldFromBetweenTwoExpiriesIsPaidByTheLaterLot() {
    acme.buyUntil(300, "later lot", 100);
    acme.add(PURCHASE, "lasting", 1_000);
    acme.reserved = 100;
    expire();
    acme.capture(100, Instant.ofEpochMilli(200));

    assertThatItEndsWith(1_000);
  }

  @Test
  void aLotThatExpiresDuringATryIsLeftToTheNext() {
    acme.buyUntil(7_000, "later lot", 100);
    acme.add(PURCHASE, "lasting", 1_000);
    List<Expiry> held = hold(acme::answer);
    acme.feed.addCapture(acme.feed.throughMillis, FakeAccount.NAME, "job", 100, BEFORE_EXPIRY);
    Instant heldAt = acme.now();
    acme.reserved = 100;
    finish(held);
    acme.capture(100, heldAt);

    assertThatItEndsWith(1_000);
  }

  /** Once the lot is held, the debit is refused. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aDebitAndATopUpJustBeforeAnyCallLeaveTheTopUpWhole(int call) {
    expireAmid(
        call,
        () -> {
          if (acme.available() >= 10) {
            acme.add(REDEMPTION, "job", 10);
          }
          acme.add(PURCHASE, "top-up", 100);
        });

    assertThatItEndsWith(100);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void soDoAHoldAndATopUp(int call, boolean isDated) {
    expireAmid(
        call,
        () -> {
          acme.reserved = 10;
          acme.add(PURCHASE, "top-up", 100);
        });
    acme.capture(10, isDated ? Instant.ofEpochMilli(5_000) : null);

    assertThatItEndsWith(100);
  }

  @Test
  void heldUnitsExpireOnceTheyAreReleased() {
    acme.reserved = 100;
    expire();
    assertThat(acme.remaining()).isEqualTo(100);

    acme.reserved = 0;

    assertThatItEndsWith(0);
  }

  @Test
  void aTopUpIsNotTakenInPlaceOfHeldUnitsAndWhatTheirCaptureFreesExpires() {
    acme.reserved = 70;
    acme.add(PURCHASE, "top-up", 100);
    expire();
    assertThat(acme.remaining()).isEqualTo(170);

    acme.add(REDEMPTION, "paid by the top-up", 5);
    acme.capture(20, BEFORE_EXPIRY);

    assertThatItEndsWith(95);
  }

  @Test
  void aHoldThatIsCapturedBeforeTheExpirerLooksHasUsedTheLot() {
    acme.add(PURCHASE, "top-up", 100);
    catchUp();
    acme.capture(70, BEFORE_EXPIRY);

    assertThatItEndsWith(100);
  }

  /** See journal/bug-held-units-never-expired.md. */
  @Test
  void aHoldFromAfterTheExpiryDoesNotUseWhatAnEarlierOneHasFreed() {
    acme.reserved = 100;
    acme.add(PURCHASE, "top-up", 100);
    expire();
    acme.feed.addCapture(acme.feed.throughMillis, FakeAccount.NAME, "later job", 30, acme.now());
    acme.reserved = 0;

    expire();

    assertThat(acme.remaining()).isEqualTo(70);
  }

  /** See journal/bug-held-units-never-expired.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void anOpenHoldFromAfterTheExpiryDelaysNothing() {
    acme.add(PURCHASE, "lasting", 100);
    catchUp();
    acme.reserved = 30;

    expire();

    assertThat(KnownBug.showsAs(130L, acme.remaining())).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(longs = {EXPIRY_MILLIS, 12_000})
  void aHoldComesOffSeveralLotsOnlyOnce(long expiresMillis) {
    acme.buyUntil(expiresMillis, "another lot", 100);
    acme.add(PURCHASE, "lasting", 1_000);
    acme.reserved = 70;

    expire();
    expire();

    assertThat(acme.remaining()).isEqualTo(1_070);
  }

  @ParameterizedTest
  @EnumSource(names = {"BALANCE", "HOLD_FOR_WITHDRAWAL"})
  void anExpiryIsRepeatedUntilItIsDecided(Call.Kind failing) {
    acme.add(PURCHASE, "lasting", 900);
    finish(
        hold(
            call ->
                call.kind() == failing
                    ? new Reply.Problem(Code.UNAVAILABLE, "")
                    : acme.answer(call)));
    assertThat(acme.remaining()).isEqualTo(1_000);

    assertThatItEndsWith(900);
  }

  @Test
  void anArchiveThatCannotCatchUpFreesTheUnitsAndTakesThemLater() {
    Expirer.finish(archive, hold(acme::answer), Map.of());
    assertThat(acme.available()).isEqualTo(100);

    assertThatItEndsWith(0);
  }

  /** Another site would accept the ID again, and the steward would return it as a duplicate. */
  @Test
  void noTwoTriesHaveOneId() {
    List<String> ids = new ArrayList<>();
    Function<Call, Reply> cluster =
        call -> {
          if (call.kind() == Call.Kind.HOLD_FOR_WITHDRAWAL) {
            ids.add(call.id());
          }
          return acme.answer(call);
        };
    Expirer.finish(archive, hold(cluster), Map.of());
    acme.add(REDEMPTION, "job", 10);
    acme.add(PURCHASE, "top-up", 100);
    finish(hold(cluster));

    assertThat(ids).hasSize(2).doesNotHaveDuplicates();
    assertThatItEndsWith(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void twoArchiversTakeAPartOfALotOnce(int call) {
    acme.add(PURCHASE, "lasting", 900);
    acme.reserved = 30;

    expireAmid(call, this::expire);

    assertThat(acme.remaining()).isEqualTo(930);
    acme.reserved = 0;
    assertThatItEndsWith(900);
  }
}
