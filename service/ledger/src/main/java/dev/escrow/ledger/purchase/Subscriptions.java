package dev.escrow.ledger.purchase;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.holder.LateRefusals;
import dev.escrow.ledger.holder.TimedKeys;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Subscribe;
import dev.escrow.ledger.model.Message.Subscribed;
import dev.escrow.ledger.model.Message.ToppedUp;
import dev.escrow.ledger.model.Message.ToppedUpEarlier;
import dev.escrow.ledger.model.Message.Unsubscribe;
import dev.escrow.ledger.proto.SubscriptionsState;
import dev.escrow.ledger.state.Component;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Brings news of top-ups to the sites that keep {@link LateRefusals}. Sites notice a cut at
 * different times, and some may never, so a partitioned site subscribes at each that it reaches.
 *
 * <p>It may keep the refusal of an attempt that began before it subscribed. So a seller first names
 * the accounts that it has lately topped up, and says how far back that list goes. No older refusal
 * is repeated.
 */
public final class Subscriptions implements Component {
  /** An attempt that waits as a cut begins is refused about a second later. */
  private static final long RECENT_MILLIS = 3_000;

  private static final int MAX_RECENT = 256;

  private final LedgerContext site;
  private final LateRefusals lateRefusals;

  /** The sites that this one has subscribed at, itself included. */
  private int sellers;

  private int subscribers;

  /** The subscribers that have missed no news since they were last sent {@link Subscribed}. */
  private int informed;

  /** When each account was last topped up here. The oldest comes first. */
  private final SequencedMap<Key, Long> recent = new LinkedHashMap<>();

  /** Every top-up since this time is among the recent. It is 0 until one has been dropped. */
  private long completeSinceMillis;

  public Subscriptions(LedgerContext site, LateRefusals lateRefusals) {
    this.site = site;
    this.lateRefusals = lateRefusals;
  }

  /** Follows the view and the roster of an entry. */
  public void advance() {
    int wanted = site.partitioned() ? site.uncutSites() : 0;
    if ((wanted & ~sellers) != 0) {
      site.sendToAll(wanted & ~sellers, new Subscribe());
      sellers |= wanted;
    } else if (!site.partitioned() && sellers != 0) {
      site.sendToAll(sellers & site.uncutSites(), new Unsubscribe());
      sellers = 0;
    }
    // No news piles up for a site that is cut off. It is told that it may have missed some.
    int inReach = subscribers & site.uncutSites();
    if ((inReach & ~informed) != 0) {
      site.sendToAll(inReach & ~informed, new Subscribed(0));
    }
    informed = inReach;
    while (!recent.isEmpty() && site.nowMillis - recent.firstEntry().getValue() > RECENT_MILLIS) {
      dropOldest();
    }
  }

  /** Units have come in reach, for this site and for any subscriber that it has refused. */
  public void onHeal() {
    lateRefusals.endThoseBefore(site.nowMillis);
    informed = 0;
  }

  public void announce(Key account, long units) {
    informed &= site.uncutSites();
    site.sendToAll(informed, new ToppedUp(account, units));
    recent.putLast(account, site.nowMillis);
    if (recent.size() > MAX_RECENT) {
      dropOldest();
    }
  }

  private void dropOldest() {
    completeSinceMillis = recent.pollFirstEntry().getValue() + 1;
  }

  public void onSubscribe(int from) {
    recent.forEach(
        (account, millis) ->
            site.send(from, new ToppedUpEarlier(account, site.nowMillis - millis)));
    site.send(from, new Subscribed(knownMillis()));
    subscribers |= 1 << from;
    informed |= 1 << from;
  }

  /** How far back the recent top-ups go. No refusal is kept for longer than the result's bound. */
  private long knownMillis() {
    return completeSinceMillis == 0
        ? LateRefusals.KEEP_MILLIS
        : Math.clamp(site.nowMillis - completeSinceMillis, 0, LateRefusals.KEEP_MILLIS);
  }

  public void onSubscribed(Subscribed reply) {
    if (reply.knownMillis() < LateRefusals.KEEP_MILLIS) {
      lateRefusals.endThoseBefore(site.nowMillis - reply.knownMillis());
    }
  }

  public void onUnsubscribe(int from) {
    subscribers &= ~(1 << from);
    informed &= ~(1 << from);
  }

  /**
   * Whether the stream to that site tells of every top-up here that could end a refusal there. A
   * site whose disks are too full to take a subscription sells nothing, so soon it has no news.
   */
  public boolean hasToldAllTo(int other) {
    return (informed >> other & 1) != 0
        || (site.partitioned() && recent.isEmpty() && knownMillis() == LateRefusals.KEEP_MILLIS);
  }

  @Override
  public SubscriptionsState save() {
    var state = SubscriptionsState.newBuilder();
    state.setSellers(sellers).setSubscribers(subscribers).setInformed(informed);
    state.setCompleteSinceMillis(completeSinceMillis).addAllRecent(TimedKeys.save(recent));
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = SubscriptionsState.parseFrom(saved);
    sellers = state.getSellers();
    subscribers = state.getSubscribers();
    informed = state.getInformed();
    completeSinceMillis = state.getCompleteSinceMillis();
    TimedKeys.load(state.getRecentList(), recent);
  }
}
