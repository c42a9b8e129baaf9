package dev.escrow.ledger.context;

import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.feed.EventFeed;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.model.View;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.RunningDigest;
import dev.escrow.ledger.state.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the parts of one ledger share: where they are, what time it is, and who can be reached. */
public final class LedgerContext {
  private static final long TRACE_MILLIS = 100;

  public final int self;
  public final Streams streams;
  public final Observer observer;
  public final Congestion congestion;
  public final Backpressure backpressure;
  public final Listings listings;
  public final Reconfiguration reconfiguration;
  public final Comparisons comparisons;
  public final WallClock wallClock;
  public final Generations generations;
  public final ChargeStreams chargeStreams;
  public final RunningDigest digest;
  public final EventFeed feed;
  public final Upgrade upgrade;

  /** The sum of the entries' elapsed times. It may run slow, but never fast or backwards. */
  public long nowMillis;

  public long tracedMillis;

  public Topology topology;

  public View view = View.CONNECTED;

  /** Each entry sets this before it is read, so no checkpoint holds it. */
  public Entry.Disks disks = Entry.Disks.AMPLE;

  /** This lasts only until the end of an entry. */
  private Map<Key, Long> givenBack = new LinkedHashMap<>();

  public LedgerContext(
      Topology topology,
      int self,
      Streams streams,
      Observer observer,
      RunningDigest digest,
      LedgerStorage storage,
      EventFeed feed,
      Supplier<Table> accounts) {
    this.feed = feed;
    this.digest = digest;
    this.topology = topology;
    this.self = self;
    this.streams = streams;
    this.observer = observer;
    congestion = new Congestion(this);
    backpressure = new Backpressure(this);
    listings = new Listings(this);
    reconfiguration = new Reconfiguration(this);
    comparisons = new Comparisons(this, topology.slots());
    wallClock = new WallClock(this);
    upgrade = new Upgrade(this);
    generations = new Generations(this);
    chargeStreams = new ChargeStreams(this, storage, accounts);
  }

  public long nowSecond() {
    return nowMillis / 1000;
  }

  /** The members besides this site, a bit each. */
  public int others() {
    return topology.roster().members() & ~(1 << self);
  }

  /** The sites that are up, this one included. */
  public int upSites() {
    return topology.roster().members() & ~view.notUp();
  }

  /** The sites that are fenced or cut off. */
  public int missingSites() {
    return topology.roster().fenced() | view.cut();
  }

  /** The sites that are up or silent. */
  public int uncutSites() {
    return topology.roster().members() & ~view.cut();
  }

  /** The same without this one. A silent site may only be electing a leader. */
  public int uncutOthers() {
    return uncutSites() & ~(1 << self);
  }

  /** Under the first version a yes waits only for the witnesses that are at hand. */
  public boolean requiresWitnesses() {
    return upgrade.active() >= ProtocolVersion.SECOND;
  }

  public int witnessesNeeded() {
    return requiresWitnesses() ? topology.roster().witnessesNeeded() : 0;
  }

  /** Whether no purchase or refund may have a yes if only these sites have it. */
  public boolean areTooFewWitnesses(int sites) {
    return Integer.bitCount(sites & others()) < witnessesNeeded();
  }

  /** Whether so many sites are cut off that this one records no purchase and no refund. */
  public boolean lacksWitnesses() {
    return areTooFewWitnesses(uncutSites());
  }

  /**
   * The nearest other of these sites that is up, or {@link Topology#NOBODY}. The heir wins a tie.
   */
  public int nearestUp(int sites) {
    int candidates = sites & upSites() & ~(1 << self);
    int heir = topology.heirOf(self);
    int nearest = heir != Topology.NOBODY && (candidates >> heir & 1) != 0 ? heir : Topology.NOBODY;
    for (int rest = candidates; rest != 0; rest &= rest - 1) {
      int other = Integer.numberOfTrailingZeros(rest);
      if (nearest == Topology.NOBODY
          || topology.rttMillis(self, other) < topology.rttMillis(self, nearest)) {
        nearest = other;
      }
    }
    return nearest;
  }

  /** Why this site decides no new request under the ID, or null if it does. */
  public Answer.@Nullable No objectionToNew(RequestId id) {
    if (!topology.isRetiring(self)) {
      return null;
    }
    return id.minted() ? Answer.No.MINTED_FOR_RETIRING : Answer.No.RETIRING;
  }

  public boolean partitioned() {
    return view.cut() != 0;
  }

  /**
   * Whether a refusal may be {@code cut_off}. A newly fenced site still counts as cut off, but its
   * rights are no longer balance, so from version 12 refusals wait until the books are counted.
   */
  public boolean maySayCutOff() {
    int writtenOff = upgrade.active() >= ProtocolVersion.SECOND ? topology.roster().fenced() : 0;
    return (view.cut() & ~writtenOff) != 0;
  }

  public Reach stewardReach(Key account) {
    return view.of(topology.stewardOf(account));
  }

  /**
   * Whether the other site may not know of this one. This site's cluster file may be wrong to call
   * it a founder, until a sure founder's header has confirmed that.
   */
  public boolean mayBeUnknownTo(int other) {
    if (reconfiguration.hasHeardFrom(other)) {
      return false;
    }
    int sureFounders = topology.sureFounders();
    return self >= sureFounders
        && IntStream.range(0, sureFounders).noneMatch(reconfiguration::hasHeardFrom);
  }

  public void answer(long ticket, Answer answer) {
    digest.add(ticket).add(answer);
    observer.answered(ticket, answer);
  }

  public void send(int to, Message message) {
    streams.send(to, message);
  }

  /**
   * What was just sent is one of three hops for a request that has this far to go in all. So it may
   * wait for a packet for a third of the time that is to spare.
   */
  public void rushIfFar(int to, long travelMillis) {
    streams.rush(to, (Topology.JOURNEY_BUDGET_MILLIS - travelMillis) / 3);
  }

  /**
   * Spending may go unreported for ever. If the whole site were then put back to old disks, no
   * other could tell, and it would spend the same rights again. So the others, in turn, get
   * something to remember it by.
   */
  public void leaveTrace() {
    int others = nowMillis - tracedMillis < TRACE_MILLIS ? 0 : upSites() & ~(1 << self);
    if (others != 0) {
      tracedMillis = nowMillis;
      int turn = (int) (nowMillis / TRACE_MILLIS % Integer.bitCount(others));
      sendToAll(Integer.expand(1 << turn, others), new Message.Trace());
    }
  }

  public void sendToAll(int sites, Message message) {
    for (int rest = sites; rest != 0; rest &= rest - 1) {
      send(Integer.numberOfTrailingZeros(rest), message);
    }
  }

  public void sendInBulk(int sites, Message message) {
    for (int rest = sites; rest != 0; rest &= rest - 1) {
      streams.send(Integer.numberOfTrailingZeros(rest), Lane.BULK, message);
    }
  }

  /** Sends a message that carries rights, which the sender has already given up. */
  public void transfer(int to, Message.About message, long units) {
    send(to, message);
    countTransfer(to, message.account(), units);
  }

  public void noteGivenBack(Key account, long units) {
    if (units > 0) {
      givenBack.merge(account, units, Units::addWants);
      observer.toppedUp(account);
    }
  }

  /** The units that have come back to each pool here. Like top-ups, they can end a refusal. */
  public Map<Key, Long> takeGivenBack() {
    if (givenBack.isEmpty()) {
      return Map.of();
    }
    Map<Key, Long> taken = givenBack;
    givenBack = new LinkedHashMap<>();
    return taken;
  }

  public void countTransfer(int to, Key account, long units) {
    if (to != self && units > 0) {
      observer.transferred(to, account, units);
    }
  }
}
