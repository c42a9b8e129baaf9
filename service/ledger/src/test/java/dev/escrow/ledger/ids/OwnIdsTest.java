package dev.escrow.ledger.ids;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.EntryIds;
import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.MemoryLedgerStorage;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.feed.AccountNames;
import dev.escrow.ledger.feed.EventFeed;
import dev.escrow.ledger.hold.HoldStore;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.RunningDigest;
import dev.escrow.ledger.state.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A payer's records of own IDs, without the rest of its ledger. */
class OwnIdsTest {
  private static final int SELF = 1;
  private static final int OTHER = 2;
  private static final Key ACME = Sites.key("acme");
  private static final RequestId JOB = Sites.own("job");

  private final Sites sites = new Sites(3, List.of(0, 2), 50, new EvenSplit());
  private final Topology topology = sites.topology;
  private final int slot = topology.slotOf(ACME);
  private final LedgerStorage storage = new MemoryLedgerStorage();
  private final Table accounts = new Table();
  private final LedgerContext site =
      new LedgerContext(
          topology,
          SELF,
          sites.ledger(SELF).streams(),
          new Observer() {
            @Override
            public void answered(long ticket, Answer answer) {}
          },
          new RunningDigest(),
          storage,
          new EventFeed(storage, new AccountNames(storage, new Table(), 0), 0),
          () -> accounts);
  private final RequestIds ids = new RequestIds(site, storage, new HoldStore(site, storage));

  private VoidEffect applyVoid(ChargeRecord charge, long upTo) {
    return ids.applyVoid(new Message.VoidCharge(charge, upTo, 0, 0));
  }

  @Test
  void voidsReturnOnlyTheirRiseAndNeverMoreThanWasCharged() {
    ChargeRecord charge = charge(10);

    assertThat(applyVoid(charge, 4).units()).isEqualTo(4);
    assertThat(applyVoid(charge, 4).units()).isZero();
    assertThat(applyVoid(charge, 3).units()).isZero();
    assertThat(applyVoid(charge, 99).units()).isEqualTo(6);
    assertThat(ids.settled(JOB, 10)).isEqualTo(new Yes(10, SELF, true));
  }

  @Test
  void twoEqualChargesOfOneIdAreVoidedSeparately() {
    ChargeRecord first = charge(5);
    ChargeRecord second = charge(5);

    assertThat(ChargeRecord.ORDER.compare(first, second)).isNegative();
    assertThat(applyVoid(second, 5).units()).isEqualTo(5);
    assertThat(applyVoid(first, 2).units()).isEqualTo(2);
    assertThat(applyVoid(second, 5).units()).isZero();
  }

  @Test
  void aChargeCanBeVoidedAfterItsIdHasExpiredAndBeenUsedAgain() {
    ChargeRecord old = charge(5);
    enter(30);
    charge(7);

    assertThat(applyVoid(old, 5).units()).isEqualTo(5);
    assertThat(ids.settled(JOB, 5)).isEqualTo(No.ID_REUSED);
  }

  @Test
  void aRepeatedVoidReturnsNothingBeforeOrAfterItsChargeIsForgotten() {
    ChargeRecord charge = charge(5);
    assertThat(applyVoid(charge, 5).units()).isEqualTo(5);

    for (int generation = 1; generation < 40; generation++) {
      enter(generation);
      settle(0, generation - 1);
      settle(1, generation - 1);
      assertThat(applyVoid(charge, 5).units()).isZero();
    }

    assertThat(storage.charges(IdKind.OWN).get(OwnIds.noteKey(charge))).isNull();
  }

  @Test
  void anotherSlotsSettlingDropsNoNoteOfAVoid() {
    ChargeRecord charge = charge(5);
    assertThat(applyVoid(charge, 3).units()).isEqualTo(3);
    enter(40);

    settle(1 - slot, 39);

    assertThat(applyVoid(charge, 5).units()).isEqualTo(2);
  }

  @Test
  void eachOfAnIdsRecordsReplaysForItsOwnWindow() {
    enter(10);
    charge(5);
    ids.noteReplay(othersCharge(9, 3));
    ids.noteReplay(othersCharge(7, 6));
    assertThat(ids.settled(JOB, 9)).isEqualTo(new Yes(9, OTHER, true));
    assertThat(ids.settled(JOB, 8)).isEqualTo(No.ID_REUSED);
    assertThat(requireNonNull(ids.find(JOB)).units()).isEqualTo(9);

    enter(3 + 18);
    assertThat(ids.settled(JOB, 9)).isEqualTo(No.ID_REUSED);
    assertThat(requireNonNull(ids.find(JOB)).units()).isEqualTo(7);

    enter(10 + 17);
    assertThat(ids.settled(JOB, 5)).isEqualTo(new Yes(5, SELF, true));

    enter(10 + 18);
    assertThat(ids.settled(JOB, 5)).isNull();
  }

  /** Under a period of a few seconds, several generations share one second of the store's. */
  @Test
  void anIdIsKeptIfItIsChargedInTheSecondInWhichAllOthersWereForgotten() {
    charge(5);
    site.generations.observe(30, 0);
    settle(0, 29);
    settle(1, 29);

    charge(6);

    assertThat(ids.settled(JOB, 6)).isEqualTo(new Yes(6, SELF, true));
  }

  @Test
  void anEntryThatBringsAVoidPrefetchesItsNote() {
    ChargeRecord charge = charge(5);
    Streams streams = sites.ledger(0).streams();
    streams.send(SELF, new Message.VoidCharge(charge, 5, 0, 0));
    streams.sealAll();
    Frame frame = streams.outbox(SELF, Lane.URGENT).frame(0, Integer.MAX_VALUE);

    assertThat(new EntryIds(List.of(frame), List.of(), List.of()).of(IdKind.OWN))
        .containsExactly(OwnIds.noteKey(charge));
  }

  private ChargeRecord charge(long units) {
    long position = ids.charge(new Request.Redeem(ACME, JOB, units));
    return site.chargeStreams.read(slot, position - 1, 1).records().getFirst();
  }

  private static ChargeRecord othersCharge(long units, long generation) {
    return new ChargeRecord(
        ChargeRecord.Kind.REDEMPTION, JOB.key(), ACME, units, OTHER, Position.of(generation, 1), 0);
  }

  private void enter(long generation) {
    site.nowMillis += 60_000;
    site.generations.observe(generation, 0);
  }

  private void settle(int settledSlot, long generation) {
    site.generations.onSettled(settledSlot, generation);
    ids.dropForgotten();
  }
}
