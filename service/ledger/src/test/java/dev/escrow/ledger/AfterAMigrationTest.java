package dev.escrow.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.proto.ExportRow;
import dev.escrow.ledger.proto.SiteExport;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What only the migration knew reaches the sites that take accounts over, or join, afterwards. */
class AfterAMigrationTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final int PAYER = 2;
  private static final int LAST = 3;
  private static final Key ACME = Sites.key("acme");
  private static final Request.Redeem JOB = new Request.Redeem(ACME, Sites.own("job"), 7);
  private static final Request.Purchase PAYMENT =
      new Request.Purchase(ACME, "acme", Sites.own("payment"), 7, PAYER);

  enum History {
    MIGRATED_BY_THIS_RELEASE,
    UPGRADED_AT_ONCE,
    UPGRADED_AFTER_THE_CHANGE
  }

  private final Sites sites = new Sites(4, 50, new NoLoans());

  @ParameterizedTest
  @EnumSource
  void aPaymentReplaysAtANewStewardThatHadJoinedUnderTheOldRelease(History history) {
    sites.topology = sites.topology.foundedBy(LAST);
    migrateWithThePaymentUnknownAt(LAST, history);
    moveAndUpgrade(STEWARD, LAST);

    assertThat(sites.settle(LAST, PAYMENT)).isEqualTo(new Answer.Yes(7, STEWARD, true));
  }

  @ParameterizedTest
  @EnumSource
  void anHeirThatLackedAPaymentHearsOfItThoughItsSellerIsLostAtOnce(History history) {
    migrateWithThePaymentUnknownAt(HEIR, history);
    sites.isolate(STEWARD);
    sites.settle(HEIR, new Request.Fence(STEWARD, false));
    settle();
    upgrade();
    settle();

    assertThat(sites.settle(HEIR, PAYMENT)).isEqualTo(new Answer.Yes(7, STEWARD, true));
  }

  private void migrateWithThePaymentUnknownAt(int ignorant, History history) {
    ExportRow payment = purchaseId(PAYMENT.id().key(), 7, STEWARD);
    migrate(history, _ -> {}, site -> site == ignorant ? List.of() : List.of(payment));
  }

  @ParameterizedTest
  @EnumSource
  void aBlockedPaymentStaysBlockedAtANewStewardAndAtOneThatJoinsLater(History history) {
    Key id = PAYMENT.id().key();
    ExportRow block = purchaseId(new Key(~id.high(), id.low()), 1, HEIR);
    migrate(history, this::loseTheSteward, site -> site == HEIR ? List.of(block) : List.of());
    assertThat(sites.settle(HEIR, PAYMENT)).isEqualTo(No.BLOCKED);

    moveAndUpgrade(HEIR, PAYER);
    assertThat(sites.settle(PAYER, PAYMENT)).isEqualTo(No.BLOCKED);

    int newcomer = join();
    moveAndUpgrade(PAYER, newcomer);
    assertThat(sites.settle(newcomer, PAYMENT)).isEqualTo(No.BLOCKED);
  }

  @ParameterizedTest
  @EnumSource
  void aNewSiteRefusesTheRefundOfAnImportedChargeWhileItsPayerIsCutOff(History history) {
    migrateWithTheJob(history);
    int newcomer = join();
    moveAndUpgrade(STEWARD, newcomer);
    assertThat(sites.settle(newcomer, JOB)).isEqualTo(new Answer.Yes(7, PAYER, true));
    sites.isolate(PAYER);

    assertThat(sites.settle(newcomer, new Request.Refund(ACME, JOB.id(), 7)))
        .isEqualTo(No.NOT_REFUNDABLE);
  }

  @ParameterizedTest
  @EnumSource
  void theUnnoticedDuplicateOfAnImportedChargeIsNotRefunded(History history) {
    migrateWithTheJob(history);
    upgrade();
    sites.settle(LAST, new Request.Purchase(ACME, "acme", sites.minted("order", LAST), 7, LAST));
    sites.stoppedIndexes = 1 << STEWARD;
    sites.isolate(PAYER);
    assertThat(sites.settle(LAST, JOB)).isEqualTo(new Answer.Yes(7, LAST, false));
    var refund = new Request.Refund(ACME, JOB.id(), 4);

    assertThat(sites.settle(LAST, refund)).isEqualTo(No.UNDECIDED);
    sites.heal();
    assertThat(sites.settle(LAST, refund)).isEqualTo(No.FOR_THE_STEWARD);
    assertThat(sites.settle(STEWARD, refund)).isEqualTo(No.NOT_REFUNDABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRefundIsAcknowledgedWhoseChainOfDuplicatesLeadsToAnImportedCharge(boolean stallsEarly) {
    migrateWithTheJob(History.MIGRATED_BY_THIS_RELEASE);
    passHours(20);
    sites.stoppedIndexes = stallsEarly ? 1 << STEWARD : 0;
    buyAndChargeAt(HEIR);
    passHours(20);
    sites.stoppedIndexes = 1 << STEWARD;
    buyAndChargeAt(LAST);
    var refund = new Request.Refund(ACME, JOB.id(), 4);

    assertThat(sites.settle(LAST, refund)).isEqualTo(No.UNDECIDED);
    assertThat(sites.settle(STEWARD, refund)).isEqualTo(No.UNDECIDED);
    sites.stoppedIndexes = 0;
    settle();
    assertThat(sites.settle(STEWARD, refund)).isIn(No.UNDECIDED, No.NOT_REFUNDABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsOneInACutThatHidesTheChainsMiddle(boolean stallsEarly) {
    chargeAgainAtTheHeir(stallsEarly);
    sites.isolate(HEIR);

    assertThat(chargeAndRefundAt(LAST)).isEqualTo(No.UNDECIDED);
  }

  @Test
  void norIsOneAtASiteThatHasJoinedSince() {
    chargeAgainAtTheHeir(false);
    int newcomer = join();
    sites.isolate(HEIR);

    assertThat(chargeAndRefundAt(newcomer)).isEqualTo(No.UNDECIDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsOneAfterTheChainsMiddleHasBeenFenced(boolean stallsEarly) {
    chargeAgainAtTheHeir(stallsEarly);
    sites.isolate(HEIR);
    sites.settle(STEWARD, new Request.Fence(HEIR, false));
    settle();

    assertThat(chargeAndRefundAt(LAST)).isEqualTo(No.UNDECIDED);
  }

  @Test
  void norIsOneWhoseFirstLinkWasFoundUnderVersion12() {
    findTheFirstLinkUnderVersion12();
    sites.isolate(HEIR);

    assertThat(chargeAndRefundAt(LAST)).isEqualTo(No.UNDECIDED);
    sites.heal();
    settle();
    assertThat(sites.settle(LAST, new Request.Refund(ACME, JOB.id(), 4))).isEqualTo(No.UNDECIDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsOneAtTheEndOfALongerSuchChain(boolean joinsLate) {
    findTheFirstLinkUnderVersion12();
    int early = joinsLate ? -1 : join();
    buyAndChargeAt(LAST);
    passHours(20);
    int newcomer = joinsLate ? join() : early;
    passHours(3);
    sites.cutOff(1 << HEIR | 1 << LAST);

    assertThat(chargeAndRefundAt(newcomer)).isEqualTo(No.UNDECIDED);
    sites.heal();
    settle();
    assertThat(sites.settle(newcomer, new Request.Refund(ACME, JOB.id(), 4)))
        .isEqualTo(No.UNDECIDED);
  }

  @Test
  void norIsOneAtASiteThatJoinedAfterTwoLinksThatWereFoundBeforeVersion14() {
    chargeAgainUnderVersion12();
    passHours(20);
    buyAndChargeAt(LAST);
    passHours(10);
    upgrade();
    int newcomer = join();
    passHours(10);
    sites.cutOff(1 << HEIR | 1 << LAST);

    assertThat(chargeAndRefundAt(newcomer)).isEqualTo(No.UNDECIDED);
  }

  @Test
  void aSiteThatJoinedADayAndAHalfAgoRefundsInACut() {
    migrate(History.MIGRATED_BY_THIS_RELEASE, _ -> {}, _ -> List.of());
    passHours(60);
    int newcomer = join();
    passHours(20);
    sites.reload(newcomer);
    passHours(16);
    sites.isolate(HEIR);

    assertThat(chargeAndRefundAt(newcomer)).isEqualTo(new Answer.Refunded(4, false, false));
  }

  private void chargeAgainUnderVersion12() {
    migrateWithTheJob(History.UPGRADED_AFTER_THE_CHANGE);
    upgradeTo(ProtocolVersion.SECOND);
    passHours(20);
    buyAndChargeAt(HEIR);
  }

  private void findTheFirstLinkUnderVersion12() {
    chargeAgainUnderVersion12();
    passHours(10);
    upgrade();
    passHours(10);
  }

  @Test
  void aMigratedClusterRefundsInACutOnceItsImportsAreSettled() {
    chargeAgainAtTheHeir(false);
    passHours(20);
    sites.isolate(HEIR);

    assertThat(chargeAndRefundAt(LAST)).isEqualTo(new Answer.Refunded(4, false, false));
    sites.heal();
    sites.stoppedIndexes = 0;
    settle();
    var balance = (Answer.Balance) requireNonNull(sites.settle(STEWARD, new Request.Balance(ACME)));
    assertThat(balance.refunded()).isEqualTo(4);
  }

  private void chargeAgainAtTheHeir(boolean stallsEarly) {
    migrateWithTheJob(History.MIGRATED_BY_THIS_RELEASE);
    passHours(20);
    sites.stoppedIndexes = stallsEarly ? 1 << STEWARD : 0;
    buyAndChargeAt(HEIR);
    passHours(20);
  }

  private @Nullable Answer chargeAndRefundAt(int site) {
    sites.stoppedIndexes = 1 << STEWARD;
    buyAndChargeAt(site);
    return sites.settle(site, new Request.Refund(ACME, JOB.id(), 4));
  }

  @Test
  void aChainOfDuplicatesThatLeadsToNoImportedChargeIsRefunded() {
    migrate(History.MIGRATED_BY_THIS_RELEASE, _ -> {}, _ -> List.of());
    passHours(20);
    buyAndChargeAt(HEIR);
    passHours(20);
    sites.stoppedIndexes = 1 << STEWARD;
    buyAndChargeAt(LAST);

    assertThatFourUnitsAreRefunded();
  }

  @Test
  void aRefundIsReplayedThoughItsVoidedDuplicateWasAtAnEarlierListedSite() {
    migrate(History.MIGRATED_BY_THIS_RELEASE, _ -> {}, _ -> List.of());
    passHours(40);
    buyAndChargeAt(LAST);
    sites.stoppedIndexes = 1 << STEWARD;
    buyAndChargeAt(HEIR);
    var refund = new Request.Refund(ACME, JOB.id(), 4);
    assertThat(sites.settle(HEIR, refund)).isInstanceOf(Answer.Refunded.class);
    sites.stoppedIndexes = 0;
    settle();

    assertThat(sites.settle(STEWARD, refund)).isEqualTo(new Answer.Refunded(4, true, true));
  }

  @Test
  void anImportedIdThatIsUsedAnewIsRefunded() {
    migrateWithTheJob(History.MIGRATED_BY_THIS_RELEASE);
    passHours(40);
    buyAndChargeAt(LAST);

    assertThatFourUnitsAreRefunded();
  }

  @Test
  void aRefundAtTheEndOfALongerChainIsNotAcknowledgedEither() {
    migrateWithTheJob(History.MIGRATED_BY_THIS_RELEASE);
    int newcomer = join();
    for (int site : List.of(HEIR, LAST)) {
      passHours(20);
      buyAndChargeAt(site);
    }
    passHours(20);
    sites.stoppedIndexes = 1 << STEWARD;
    buyAndChargeAt(newcomer);

    assertThat(sites.settle(newcomer, new Request.Refund(ACME, JOB.id(), 4)))
        .isEqualTo(No.UNDECIDED);
  }

  private void assertThatFourUnitsAreRefunded() {
    assertThat(sites.settle(STEWARD, new Request.Refund(ACME, JOB.id(), 4)))
        .isEqualTo(new Answer.Refunded(4, true, false));
    sites.stoppedIndexes = 0;
    settle();
    var balance = (Answer.Balance) requireNonNull(sites.settle(STEWARD, new Request.Balance(ACME)));
    assertThat(balance.refunded()).isEqualTo(4);
  }

  private void buyAndChargeAt(int site) {
    sites.settle(
        site, new Request.Purchase(ACME, "acme", sites.minted("order" + site, site), 7, site));
    assertThat(sites.settle(site, JOB)).isEqualTo(new Answer.Yes(7, site, false));
  }

  private void passHours(int hours) {
    for (int half = 0; half < 2 * hours; half++) {
      sites.elapse(Duration.ofMinutes(30).toMillis());
      sites.runUntilSettled();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aNewSiteAsTheStewardRefusesNoRetryBeforeItHasTheImportedCharges(History history) {
    migrateWithTheJob(history);
    int newcomer = join();
    upgrade();
    sites.stoppedIndexes = 1 << newcomer;
    moveAndUpgrade(STEWARD, newcomer);

    sites.stoppedIndexes = 0;
    Sites.Pending retry = sites.send(newcomer, JOB);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(retry.answer).isNull();
    sites.runUntilQuiet();
    assertThat(retry.answer).isEqualTo(new Answer.Yes(7, PAYER, true));
  }

  @ParameterizedTest
  @EnumSource
  void aNewSiteCallsNoIdUnchargedThatASiteLostBeforeTheMigrationMayHaveCharged(History history) {
    migrate(history, this::loseTheSteward, _ -> List.of());
    int newcomer = join();

    assertThat(sites.settle(newcomer, new Request.Lookup(ACME, JOB.id()))).isEqualTo(No.UNDECIDED);
  }

  private void loseTheSteward(SiteExport.Builder export) {
    export.setRoster(new Roster(sites.count(), 1 << STEWARD).toProto());
    export.getConsentBuilder().setAgreed(1 << STEWARD);
    export.setFencedBy(export.getSelf() == STEWARD ? 1 << HEIR : 0);
  }

  private void migrateWithTheJob(History history) {
    var job = ExportRow.newBuilder();
    job.getPaymentBuilder().setId(JOB.id().key().toProto()).setUnits(7).setPayer(PAYER);
    migrate(history, _ -> {}, site -> site == PAYER ? List.of(job.build()) : List.of());
  }

  private static ExportRow purchaseId(Key id, long units, int site) {
    var row = ExportRow.newBuilder();
    row.getPurchaseIdBuilder()
        .setId(id.toProto())
        .setUnits(units)
        .setSite(site)
        .setSecond(Exports.NOW_SECOND);
    return row.build();
  }

  /** The account has bought seven units, and has spent them. */
  private void migrate(
      History history, Consumer<SiteExport.Builder> edit, IntFunction<List<ExportRow>> ids) {
    var account = ExportRow.newBuilder();
    account
        .getAccountBuilder()
        .setName("acme")
        .getBookBuilder()
        .setAccount(ACME.toProto())
        .setPurchased(7);
    for (int site = 0; site < sites.count(); site++) {
      SiteExport.Builder export = Exports.of(sites, site);
      edit.accept(export);
      var imported = new LedgerImport(export.build(), new NoLoans(), sites.storage(site));
      imported.add(account.build());
      ids.apply(site).forEach(imported::add);
      Ledger ledger = imported.finish();
      assertThat(ledger.activeVersion()).isEqualTo(ProtocolVersion.NEWEST);
      if (history != History.MIGRATED_BY_THIS_RELEASE) {
        ledger.site.upgrade.beginAt(ProtocolVersion.FIRST);
      }
      sites.versions.put(site, ledger.activeVersion());
      sites.load(site, ledger.image());
    }
    if (history == History.UPGRADED_AT_ONCE) {
      upgrade();
    }
  }

  private int join() {
    sites.versions.put(sites.count(), sites.ledger(HEIR).activeVersion());
    int newcomer = sites.join();
    settle();
    return newcomer;
  }

  private void moveAndUpgrade(int from, int to) {
    settle();
    assertThat(sites.settle(from, new Request.Move(to))).isEqualTo(new Answer.Yes(0, from, false));
    settle();
    upgrade();
    settle();
  }

  private void upgrade() {
    upgradeTo(ProtocolVersion.NEWEST);
  }

  private void upgradeTo(int version) {
    IntStream.range(0, sites.count()).forEach(site -> sites.versions.put(site, version));
    sites.elapse(0);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.elapse(0);
  }

  private void settle() {
    for (int round = 0; round < 3; round++) {
      sites.elapse(Entry.TICK_MILLIS);
      IntStream.range(0, sites.count()).forEach(sites::reload);
      sites.runUntilSettled();
    }
  }
}
