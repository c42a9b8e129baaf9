package dev.escrow.ledger.context;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.membership.Restating;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.LaneHeader;
import dev.escrow.ledger.model.Message.Restated;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.ReconfigurationProto;
import dev.escrow.ledger.state.Component;
import java.util.Arrays;

/**
 * Follows the one procedure by which sites are fenced, sites join and slots change their stewards.
 *
 * <p>A site adopts a new {@link Configuration} from an operator's order or a {@link LaneHeader},
 * and takes nothing more from the sites that it fences. Its net transfers from those sites are then
 * final. It sends the stewards its totals again ({@link Restating}), and then {@link Restated}. A
 * slot is <em>complete</em> once every member has done so under the same configuration, since its
 * books then miss no member's rights.
 *
 * <p>A new site takes only lane headers until every member has sent one. Before that, members that
 * did not know of it could advance their generation without it, or refuse a request without
 * counting its rights.
 */
public final class Reconfiguration implements Component {
  private final LedgerContext site;

  /** By slot, the members that have yet to restate under the present configuration. */
  private final int[] awaited;

  /** The sites that have been fenced since every slot was last complete. */
  private int newlyFenced;

  /** The sites that have sent this one a header, and so know of it. */
  private int heardFrom;

  private boolean heardFromAll;
  private boolean hasCompletedAny;

  Reconfiguration(LedgerContext site) {
    this.site = site;
    awaited = new int[site.topology.slots()];
  }

  /** Whether this site takes requests and messages. */
  public boolean isActive() {
    return site.self < site.topology.founders() || heardFromAll;
  }

  public boolean hasHeardFrom(int other) {
    return (heardFrom >> other & 1) != 0;
  }

  /** Follows the adoption of whatever the header held. */
  public void onHeader(int from) {
    heardFrom |= 1 << from;
    activateIfDue();
  }

  private void activateIfDue() {
    heardFromAll |= (site.topology.roster().members() & ~heardFrom) == 1 << site.self;
  }

  public boolean isComplete(int slot) {
    return awaited[slot] == 0;
  }

  /** Whether these members have all restated the slot. */
  public boolean isRestatedBy(int slot, int members) {
    return (awaited[slot] & members) == 0;
  }

  public boolean isComplete() {
    return site.topology.slotsWhere(this::isComplete) == site.topology.allSlots();
  }

  /** Whether this site has seen any reconfiguration to its end. */
  public boolean hasCompletedAny() {
    return hasCompletedAny;
  }

  /** The fenced sites that still count as cut off, since their losses are not yet known. */
  public int newlyFenced() {
    return newlyFenced;
  }

  /** The other new members that have taken none of this site's messages yet. */
  public int joiningSites() {
    int joining = 0;
    for (int other = site.topology.founders(); other < site.topology.size(); other++) {
      if (site.streams.outbox(other, Lane.URGENT).start() == 0) {
        joining |= 1 << other;
      }
    }
    return joining & site.others();
  }

  @Override
  public void onReconfigured(Topology before) {
    Roster roster = site.topology.roster();
    Arrays.fill(awaited, roster.members());
    newlyFenced |= site.topology.configuration().lost() & ~before.roster().fenced();
    activateIfDue();
  }

  /** Tells whether this makes any slot complete. */
  public boolean onRestated(int from, Restated restated) {
    if (!restated.configuration().equals(site.topology.configuration())) {
      return false;
    }
    int completed = 0;
    for (int slot = 0; slot < awaited.length; slot++) {
      if ((restated.slots() >> slot & 1) != 0) {
        completed |= awaited[slot] == 1 << from ? 1 << slot : 0;
        awaited[slot] &= ~(1 << from);
      }
    }
    if (completed != 0 && isComplete()) {
      newlyFenced = 0;
      hasCompletedAny = true;
    }
    return completed != 0;
  }

  @Override
  public ReconfigurationProto save() {
    return ReconfigurationProto.newBuilder()
        .addAllAwaited(Arrays.stream(awaited).boxed().toList())
        .setNewlyFenced(newlyFenced)
        .setHeardFrom(heardFrom)
        .setHeardFromAll(heardFromAll)
        .setCompletedAny(hasCompletedAny)
        .build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    var saved = ReconfigurationProto.parseFrom(bytes);
    Arrays.setAll(awaited, saved::getAwaited);
    newlyFenced = saved.getNewlyFenced();
    heardFrom = saved.getHeardFrom();
    heardFromAll = saved.getHeardFromAll();
    hasCompletedAny = saved.getCompletedAny();
  }
}
