package dev.escrow.ledger.ids;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.MemoryLedgerStorage;
import dev.escrow.ledger.dedup.IndexStorage;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayedChargesTest {
  private static final int PER_GENERATION = 100;

  private final LedgerStorage.Spool spool = new MemoryLedgerStorage().spool(0);
  private final ReplayedCharges replayed = new ReplayedCharges(spool);
  private final List<ChargeRecord> all = new ArrayList<>();

  ReplayedChargesTest() {
    for (int n = 0; n < 3 * PER_GENERATION; n++) {
      long position = Position.of(n / PER_GENERATION, 1 + n);
      all.add(
          new ChargeRecord(
              ChargeRecord.Kind.REDEMPTION, new Key(n, n), new Key(0, 0), 1, n % 2, position, n));
      replayed.add(all.getLast(), n / PER_GENERATION);
    }
  }

  @Test
  void smallPagesOfALoadedListGiveEveryChargeBeyondTheFloorsOnce() {
    var loaded = new ReplayedCharges(spool);
    loaded.load(replayed.save());
    Positions floors = Positions.fromList(List.of(Long.MAX_VALUE, Position.of(1, 150)));

    List<ChargeRecord> found = new ArrayList<>();
    for (long from = 0; from < IndexStorage.SCAN_END; ) {
      IndexStorage.Page page = loaded.scan(floors, from, 3);
      found.addAll(page.records());
      from = page.next();
    }

    assertThat(found).isEqualTo(all.stream().filter(charge -> !floors.cover(charge)).toList());
  }

  @Test
  void aReaderThatLacksNothingIsFinishedInOnePage() {
    Positions floors = Positions.byPayer(_ -> Position.of(3, 0));

    assertThat(replayed.scan(floors, 0, 1))
        .isEqualTo(new IndexStorage.Page(List.of(), IndexStorage.SCAN_END));
  }

  @Test
  void forgottenGenerationsLeaveTheSpool() {
    replayed.forgetThrough(1);

    assertThat(spool.end() - spool.start()).isEqualTo(PER_GENERATION);
    assertThat(replayed.scan(Positions.START, 0, all.size()).records())
        .isEqualTo(all.subList(2 * PER_GENERATION, all.size()));
  }
}
