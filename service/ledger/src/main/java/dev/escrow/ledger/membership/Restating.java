package dev.escrow.ledger.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Reconfiguration;
import dev.escrow.ledger.model.Message.Restated;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.RestatingProto;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.Restatement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * This site's part in a {@link Reconfiguration}: it sends its {@link Restatement}s for each slot
 * whose steward or fenced sites have changed, and then {@link Restated}.
 *
 * <p>The figures share the urgent lane with callers' requests. So they go in one batch for each lap
 * of the links, and none is queued for a steward that is cut off.
 */
public final class Restating implements Component {
  // A slot's items that are visited in one lap of the links, and in one that found a queue.
  private static final int BATCH = 8_000;
  private static final int QUEUED_BATCH = 500;

  private record Progress(int list, long position) {
    static final Progress NONE = new Progress(0, 0);
  }

  private final LedgerContext site;
  private final Supplier<List<Restatement>> restatements;

  /** The slots that have had no {@link Restated} under the present configuration. */
  private int unannounced;

  /** How far this site has come with each slot whose steward lacks its figures. */
  private final Map<Integer, Progress> owed = new TreeMap<>();

  public Restating(LedgerContext site, Supplier<List<Restatement>> restatements) {
    this.site = site;
    this.restatements = restatements;
  }

  @Override
  public void onReconfigured(Topology before) {
    Topology now = site.topology;
    unannounced = now.allSlots();
    boolean fencesChanged = now.roster().fenced() != before.roster().fenced();
    for (int slot = 0; slot < now.slots(); slot++) {
      if (fencesChanged || (now.slotsChangedSince(before) >> slot & 1) != 0) {
        owed.put(slot, Progress.NONE);
      }
    }
  }

  public boolean isDue() {
    return unannounced != 0;
  }

  /** Does one entry's share of the work. */
  public void advance() {
    Topology topology = site.topology;
    for (int slot = 0; slot < topology.slots(); slot++) {
      Progress progress = owed.get(slot);
      if (progress != null
          && site.view.of(topology.stewardOfSlot(slot)) != Reach.CUT
          && (progress.equals(Progress.NONE) || site.congestion.lapIsOver())) {
        sendBatch(slot, progress);
      }
    }
    int done = unannounced & ~topology.slotsWhere(owed::containsKey);
    if (done != 0) {
      unannounced &= ~done;
      site.sendToAll(topology.roster().members(), new Restated(topology.configuration(), done));
    }
  }

  private void sendBatch(int slot, Progress from) {
    List<Restatement> lists = restatements.get();
    int left = site.congestion.queued() ? QUEUED_BATCH : BATCH;
    long position = from.position;
    for (int list = from.list; list < lists.size(); list++, position = 0) {
      Restatement items = lists.get(list);
      for (; position < items.size().getAsLong(); position++) {
        if (left-- == 0) {
          owed.put(slot, new Progress(list, position));
          return;
        }
        if (site.topology.slotOf(items.account().apply(position)) == slot) {
          items.restate().accept(position);
        }
      }
    }
    owed.remove(slot);
  }

  @Override
  public boolean wantsTicks() {
    return isDue();
  }

  @Override
  public RestatingProto save() {
    var saved = RestatingProto.newBuilder().setUnannounced(unannounced);
    owed.forEach(
        (slot, at) ->
            saved.addOwedBuilder().setSlot(slot).setList(at.list).setPosition(at.position));
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    var saved = RestatingProto.parseFrom(bytes);
    unannounced = saved.getUnannounced();
    for (RestatingProto.Progress at : saved.getOwedList()) {
      owed.put(at.getSlot(), new Progress(at.getList(), at.getPosition()));
    }
  }
}
