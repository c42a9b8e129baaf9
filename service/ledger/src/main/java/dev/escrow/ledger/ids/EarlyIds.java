package dev.escrow.ledger.ids;

import dev.escrow.ledger.context.Spans;
import dev.escrow.ledger.context.WallClock;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.proto.EarlyIdsState;
import dev.escrow.ledger.proto.IntervalProto;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.LedgerStorage.Seconds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The minted IDs that a site accepted while its clock was, or may have been, far ahead. If only
 * their times were kept, fresh IDs could not be told from them when the true time came. So their
 * records are spared from being forgotten until that time has passed.
 */
final class EarlyIds {
  /** These cover four retention periods of a wrong clock. Of any more, only the times are kept. */
  private static final int MAX_BATCHES = 4 * WallClock.STEPS_PER_RETENTION;

  /** The IDs that were charged in some seconds, with the bounds of their minted times. */
  private record Batch(Seconds charged, long oldestMillis, long newestMillis) {}

  private final LedgerStorage.Charges charges;
  private final Spans forgottenMillis;
  private final List<Batch> batches = new ArrayList<>();

  /**
   * @param forgottenMillis it takes the times of the IDs that are given up
   */
  EarlyIds(LedgerStorage.Charges charges, Spans forgottenMillis) {
    this.charges = charges;
    this.forgottenMillis = forgottenMillis;
  }

  /** The records of those seconds have ended, but none is forgotten yet. */
  void add(Seconds charged, long oldestMillis, long newestMillis) {
    if (batches.size() < MAX_BATCHES) {
      batches.add(new Batch(charged, oldestMillis, newestMillis));
      spare();
    } else {
      forgottenMillis.add(oldestMillis, newestMillis);
    }
  }

  @Nullable Charge charge(RequestId id) {
    return batches.isEmpty() ? null : charges.getSpared(id.key());
  }

  boolean covers(long mintedMillis) {
    return !batches.isEmpty()
        && batches.stream()
            .anyMatch(
                each -> each.oldestMillis <= mintedMillis && mintedMillis <= each.newestMillis);
  }

  /** Keeps nothing but the times of the IDs that were minted by then. */
  void giveUpUntil(long mintedMillis) {
    if (batches.isEmpty()) {
      return;
    }
    List<Batch> past = batches.stream().filter(each -> each.newestMillis <= mintedMillis).toList();
    if (!past.isEmpty()) {
      past.forEach(each -> forgottenMillis.add(each.oldestMillis, each.newestMillis));
      batches.removeAll(past);
      spare();
    }
  }

  private void spare() {
    charges.spare(batches.stream().map(Batch::charged).toList());
  }

  EarlyIdsState save() {
    var state = EarlyIdsState.newBuilder();
    for (Batch batch : batches) {
      state.addBatches(
          EarlyIdsState.Batch.newBuilder()
              .setChargedSeconds(Spans.interval(batch.charged.first(), batch.charged.last()))
              .setMintedMillis(Spans.interval(batch.oldestMillis, batch.newestMillis)));
    }
    return state.build();
  }

  void load(EarlyIdsState state) {
    for (EarlyIdsState.Batch batch : state.getBatchesList()) {
      IntervalProto charged = batch.getChargedSeconds();
      IntervalProto minted = batch.getMintedMillis();
      var seconds = new Seconds(charged.getFirst(), charged.getLast());
      batches.add(new Batch(seconds, minted.getFirst(), minted.getLast()));
    }
    spare();
  }
}
