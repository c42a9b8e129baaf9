package dev.escrow.ledger.context;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.Listed;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.ListingsProto;
import dev.escrow.ledger.state.Component;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The most sites that each member's cluster file has ever named.
 *
 * <p>A new site may join only when every member has said that it expects it. A member that could
 * not reach it would otherwise hold up the {@link Reconfiguration}, and with it every refusal.
 */
public final class Listings implements Component {
  private final LedgerContext site;
  private final int[] listedBy = new int[Topology.MAX_SITES];

  /** Sites below this position may join. It never falls, since nodes queue frames by it. */
  private int admitted;

  /** The most sites that the other members had announced when this one joined them. */
  private int expected;

  Listings(LedgerContext site) {
    this.site = site;
  }

  /** Tells the other members, once, when this site's cluster file names a new site. */
  public void announce() {
    int listed = site.topology.rttMillis().length;
    if (listed > Math.max(listedBy[site.self], site.topology.size())) {
      listedBy[site.self] = listed;
      site.sendToAll(site.topology.roster().members() & ~(1 << site.self), new Listed(listed));
    }
    admitMore();
  }

  public void record(int member, int sites) {
    listedBy[member] = sites;
    admitMore();
  }

  /**
   * Warns newcomers that a further site may have been admitted without their word, since their
   * cluster files need not name it. This must precede {@link Message.Adopted}.
   */
  @Override
  public void onReconfigured(Topology before) {
    if (expectsANewSite()) {
      int newcomers = site.topology.roster().members() & ~before.roster().members();
      site.sendToAll(newcomers, new Message.Expected(mostSitesPossible()));
    }
  }

  public void onExpected(int sites) {
    expected = Math.max(expected, sites);
  }

  private void admitMore() {
    if (listedBy[site.self] > admitted) {
      IntStream members =
          IntStream.range(0, site.topology.size()).filter(site.topology.roster()::has);
      admitted = Math.max(admitted, members.map(member -> listedBy[member]).min().orElseThrow());
    }
  }

  public boolean allExpect(int newcomer) {
    return newcomer < admitted;
  }

  /**
   * Whether another member may have admitted a site that this one has not heard from. A leader with
   * an older cluster file does not change that, since an announcement cannot be taken back.
   */
  public boolean expectsANewSite() {
    return mostSitesPossible() > site.topology.size();
  }

  /** How many sites may have joined by some other member's roster. */
  public int mostSitesPossible() {
    return Math.max(Math.max(listedBy[site.self], expected), site.topology.size());
  }

  @Override
  public ListingsProto save() {
    var saved = ListingsProto.newBuilder().setAdmitted(admitted).setExpected(expected);
    Arrays.stream(listedBy).forEach(saved::addListed);
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    var saved = ListingsProto.parseFrom(bytes);
    Arrays.setAll(listedBy, saved::getListed);
    admitted = saved.getAdmitted();
    expected = saved.getExpected();
  }
}
