package dev.escrow.ledger.context;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.model.LaneHeader;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.SiteVersions;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.UpgradeProto;
import dev.escrow.ledger.state.Component;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Moves a site from one {@link ProtocolVersion} to a newer, in step with the other sites.
 *
 * <p>A site <em>accepts</em> a version with the first entry that names it, and no older release can
 * apply its log from then on. It <em>activates</em> the version once every member has accepted it,
 * so nothing is sent that a member cannot read. Both facts travel in each {@link LaneHeader}. A
 * site that hears of another's acceptance follows it, so an upgrade that has begun needs no
 * operator to end. See journal/rolling-upgrades.md.
 */
public final class Upgrade implements Component {
  private final LedgerContext site;
  private final int[] acceptedBy = new int[Topology.MAX_SITES];
  private int active;
  private int target;

  /** It only guides a leader, and is not saved, since the next header tells it again. */
  private int activeElsewhere;

  Upgrade(LedgerContext site) {
    this.site = site;
    beginAt(ProtocolVersion.OLDEST);
  }

  /**
   * The version for a log's first entry. A site that may be joining must not end its cluster's way
   * back to an older release, so it begins at the oldest and follows {@link #activeElsewhere}.
   */
  public int firstVersion() {
    return site.self < site.topology.sureFounders()
        ? ProtocolVersion.NEWEST
        : ProtocolVersion.OLDEST;
  }

  /** The log's first entry decides this, since the replicas' releases may differ. */
  public void beginAt(int version) {
    acceptedBy[site.self] = version;
    active = version;
    target = version;
  }

  /** The version whose rules and formats are in force. Every versioned change must test it. */
  public int active() {
    return active;
  }

  public int accepted() {
    return acceptedBy[site.self];
  }

  /** The newest version that any site is known to have accepted. */
  public int target() {
    return target;
  }

  /** The newest version that another site has been heard to follow. */
  public int activeElsewhere() {
    return activeElsewhere;
  }

  public SiteVersions versions() {
    return new SiteVersions(active, accepted());
  }

  public void beginEntry(int entryVersion) {
    if (entryVersion > accepted()) {
      noteAccepted(site.self, entryVersion);
      site.sendToAll(site.others(), new Message.Trace()); // Its frame's header has the news.
    }
    activateIfAllHaveAccepted();
  }

  /** Only a new site can be behind a sender. */
  public boolean canRead(SiteVersions sender) {
    return sender.active() <= accepted();
  }

  public boolean isNews(int from, SiteVersions sender) {
    return sender.accepted() > Math.max(acceptedBy[from], active)
        || sender.active() > Math.max(activeElsewhere, accepted());
  }

  /** Takes a header, so that no message is read under an older version than it was written in. */
  public void observe(int from, SiteVersions sender) {
    noteAccepted(from, sender.accepted());
    activeElsewhere = Math.max(activeElsewhere, sender.active());
    active = Math.max(active, Math.min(sender.active(), accepted()));
    activateIfAllHaveAccepted();
  }

  private void noteAccepted(int member, int version) {
    acceptedBy[member] = Math.max(acceptedBy[member], version);
    target = Math.max(target, version);
  }

  private void activateIfAllHaveAccepted() {
    if (active < accepted()
        && IntStream.range(0, site.topology.size())
            .filter(site.topology.roster()::has)
            .allMatch(member -> acceptedBy[member] >= accepted())) {
      active = accepted();
    }
  }

  @Override
  public UpgradeProto save() {
    var saved = UpgradeProto.newBuilder().setActive(active);
    Arrays.stream(acceptedBy).forEach(saved::addAccepted);
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    var saved = UpgradeProto.parseFrom(bytes);
    Arrays.setAll(acceptedBy, saved::getAccepted);
    ProtocolVersion.check(accepted(), "a checkpoint");
    active = saved.getActive();
    target = Arrays.stream(acceptedBy).max().orElseThrow();
  }
}
