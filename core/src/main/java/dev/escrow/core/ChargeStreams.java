package dev.escrow.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.core.dedup.ChargeRecord;
import dev.escrow.core.dedup.ChargeSource;
import dev.escrow.core.dedup.StreamBatch;
import dev.escrow.core.proto.ChargeStreamsState;
import java.util.Arrays;
import java.util.function.Supplier;

/** This site's {@link ChargeStream}s, one for each slot, which other sites fetch by cursor. */
final class ChargeStreams implements ChargeSource, Component {
  private final Site site;
  private final ChargeStream[] bySlot;

  /**
   * @param accounts has a row for each account that is charged
   */
  ChargeStreams(Site site, Shelf shelf, Supplier<Table> accounts) {
    this.site = site;
    bySlot = new ChargeStream[site.topology.slots()];
    Arrays.setAll(
        bySlot,
        slot -> new ChargeStream(site.self, slot, Spools.CHARGES.on(shelf, slot), accounts));
  }

  /** Lists a charge that this site is making now, and returns its position. */
  long append(Request.Redeem charge) {
    ChargeStream stream = bySlot[site.topology.slotOf(charge.account())];
    return stream.append(charge, site.generations.current(), site.generations.nextTick());
  }

  /** Lists a charge from before a migration. */
  void appendImported(Key id, Key account, long units) {
    ChargeStream stream = bySlot[site.topology.slotOf(account)];
    stream.append(ChargeRecord.Kind.IMPORTED, id, account, units, 0, site.generations.nextTick());
  }

  /** Says that a caller's answer waits until the steward has compared that position. */
  void markAwaited(int slot, long position) {
    bySlot[slot].markAwaited(position);
  }

  void dropForgotten() {
    for (int slot = 0; slot < bySlot.length; slot++) {
      bySlot[slot].forgetThrough(site.generations.forgotten(slot));
    }
  }

  @Override
  public long end(int slot) {
    return bySlot[slot].end(site.generations.current());
  }

  @Override
  public long awaited(int slot) {
    return bySlot[slot].awaited();
  }

  @Override
  public StreamBatch read(int slot, long after, int maxRecords) {
    return bySlot[slot].read(after, maxRecords, site.generations.current());
  }

  @Override
  public ChargeStreamsState save() {
    return ChargeStreamsState.newBuilder()
        .addAllBySlot(Arrays.stream(bySlot).map(ChargeStream::save).toList())
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    ChargeStreamsState state = ChargeStreamsState.parseFrom(saved);
    for (int slot = 0; slot < bySlot.length; slot++) {
      bySlot[slot].load(state.getBySlot(slot));
    }
  }
}
