package dev.escrow.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.core.Message.Restated;
import dev.escrow.core.proto.RestatingProto;
import java.util.List;
import java.util.function.Supplier;

/**
 * This site's part in a {@link Reconfiguration}: it sends its {@link Restatement}s for each slot
 * whose steward or fenced sites have changed, and then {@link Restated}.
 *
 * <p>The figures share the urgent lane with callers' requests. So they go in one batch for each lap
 * of the links, and none is queued for a steward that is cut off.
 */
final class Restating implements Component {
  // The items that are visited in one lap of the links, and in one that found a queue.
  private static final int BATCH = 8_000;
  private static final int QUEUED_BATCH = 500;

  private final Site site;
  private final Supplier<List<Restatement>> restatements;

  /** The slots that have had no {@link Restated} under the present configuration. */
  private int unannounced;

  /** The slots whose stewards lack this site's figures. */
  private int owed;

  /** Those of them that the present pass covers. */
  private int passing;

  // How far that pass has come.
  private int list;
  private long position;

  Restating(Site site, Supplier<List<Restatement>> restatements) {
    this.site = site;
    this.restatements = restatements;
  }

  @Override
  public void onReconfigured(Topology before) {
    Topology now = site.topology;
    unannounced = now.allSlots();
    int changed =
        now.roster().fenced() != before.roster().fenced()
            ? now.allSlots()
            : now.slotsWhere(slot -> now.stewardOfSlot(slot) != before.stewardOfSlot(slot));
    if (changed != 0) {
      owed |= changed;
      passing = 0;
    }
  }

  /** Does one entry's share of the work. */
  void advance() {
    if (unannounced == 0) {
      return;
    }
    Topology topology = site.topology;
    int inReach = topology.slotsWhere(s -> site.view.of(topology.stewardOfSlot(s)) != Reach.CUT);
    passing &= inReach;
    boolean begins = passing == 0;
    if (begins) {
      passing = owed & inReach;
      list = 0;
      position = 0;
    }
    if (passing != 0 && (begins || site.congestion.lapIsOver()) && sendBatch()) {
      owed &= ~passing;
      passing = 0;
    }
    int done = unannounced & ~owed;
    if (done != 0) {
      unannounced &= ~done;
      site.sendToAll(topology.roster().members(), new Restated(topology.configuration(), done));
    }
  }

  /** Tells whether the pass is over. */
  private boolean sendBatch() {
    List<Restatement> lists = restatements.get();
    int left = site.congestion.queued() ? QUEUED_BATCH : BATCH;
    for (; list < lists.size(); list++, position = 0) {
      Restatement items = lists.get(list);
      for (; position < items.size().getAsLong(); position++) {
        if (left-- == 0) {
          return false;
        }
        if ((passing >> site.topology.slotOf(items.account().apply(position)) & 1) != 0) {
          items.restate().accept(position);
        }
      }
    }
    return true;
  }

  @Override
  public boolean wantsTicks() {
    return unannounced != 0;
  }

  @Override
  public RestatingProto save() {
    return RestatingProto.newBuilder()
        .setUnannounced(unannounced)
        .setOwed(owed)
        .setPassing(passing)
        .setList(list)
        .setPosition(position)
        .build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    var saved = RestatingProto.parseFrom(bytes);
    unannounced = saved.getUnannounced();
    owed = saved.getOwed();
    passing = saved.getPassing();
    list = saved.getList();
    position = saved.getPosition();
  }
}
