package dev.escrow.ledger.steward;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.dedup.OpenAsk;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.proto.ClaimsProto;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The own IDs for which the duplicate index must look among a slot's charges. Claims and lookups
 * both open such asks, in one sequence of positions for each slot.
 */
public final class OpenAsks {
  private static final class Slot {
    final NavigableMap<Long, OpenAsk> byPosition = new TreeMap<>();
    long last = Position.START;
  }

  private final LedgerContext site;
  private final List<Slot> slots;

  OpenAsks(LedgerContext site) {
    this.site = site;
    slots = Stream.generate(Slot::new).limit(site.topology.slots()).toList();
  }

  /** A live view, by position. */
  public NavigableMap<Long, OpenAsk> of(int slot) {
    return slots.get(slot).byPosition;
  }

  /** The position of the slot's latest ask, whether or not that is still open. */
  public long last(int slot) {
    return slots.get(slot).last;
  }

  /** Returns the position of the new ask. */
  public long open(int slot, Key id) {
    Slot asks = slots.get(slot);
    asks.last = Position.next(asks.last, site.generations.current());
    asks.byPosition.put(asks.last, new OpenAsk(asks.last, id));
    return asks.last;
  }

  public void close(int slot, long position) {
    of(slot).remove(position);
  }

  void save(ClaimsProto.Builder saved) {
    for (Slot asks : slots) {
      var slot = saved.addSlotsBuilder().setLastAsk(asks.last);
      for (OpenAsk ask : asks.byPosition.values()) {
        slot.addOpenAsksBuilder().setPosition(ask.position()).setId(ask.id().toProto());
      }
    }
  }

  void load(ClaimsProto saved) {
    for (int slot = 0; slot < saved.getSlotsCount(); slot++) {
      slots.get(slot).last = saved.getSlots(slot).getLastAsk();
      for (ClaimsProto.Ask ask : saved.getSlots(slot).getOpenAsksList()) {
        of(slot).put(ask.getPosition(), new OpenAsk(ask.getPosition(), Key.of(ask.getId())));
      }
    }
  }
}
