package dev.escrow.ledger.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.ChargeRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A steward's index has evicted a record of a generation that is not yet settled. */
class EvictionTest {
  private static final int PAYER = 1;

  private final FakeLog log = new FakeLog(0);
  private final MemoryIndexStorage storage = new MemoryIndexStorage();
  private final DuplicateIndex index = new DuplicateIndex(0, storage, log, () -> {});
  private final ChargeRecord evicted = log.charge(PAYER, 1);

  @BeforeEach
  void evict() {
    storage.setRoom(1);
    index.advance(log);
    log.feed(index, PAYER);
    log.generation += ChargeRecord.WINDOW + 1;
    for (int member : log.members()) {
      log.feed(index, member);
    }
    index.advance(log);
    assertThat(storage.records()).isEmpty();
  }

  @Test
  void afterAFenceTheIndexFetchesTheRecordAgainForTheRecount() {
    log.fence(3);
    index.advance(log);
    log.feed(index, PAYER);

    assertThat(storage.records()).containsExactly(evicted);
  }

  @Test
  void aRecordWhoseMatchIsOnlyInMemoryStaysUntilTheLogHasThatMatch() {
    ChargeRecord matched = log.charge(PAYER, 2);
    log.feed(index, PAYER);
    log.charge(PAYER + 1, 2);
    log.generation += ChargeRecord.WINDOW + 1;
    for (int member : log.members()) {
      log.feed(index, member);
    }

    index.advance(log);
    assertThat(storage.records()).containsExactly(matched);

    log.log(index.report());
    index.advance(log);
    assertThat(log.matches).hasSize(1);
    assertThat(storage.records()).doesNotContain(matched);
  }

  @Test
  void aRecoveringReplicaIsNotToldThatTheIndexHasTheRecord() {
    List<RecoveryPage> pages = new ArrayList<>();
    var request =
        new RecoveryRequest(
            log.topology.configuration(), ChargeRecord.ALL_RANGES, Positions.START, 0, 0);

    index.serve(request, 10, pages::add);

    assertThat(pages.getFirst().coverage()).isEqualTo(Coverage.NONE);
  }
}
