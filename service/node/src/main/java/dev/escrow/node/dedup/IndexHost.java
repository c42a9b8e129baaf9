package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.dedup.IndexStorage;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.node.pace.BackgroundShare;
import dev.escrow.node.wire.Outboxes;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node's part of its site's duplicate index: an {@link IndexReplica} for each slot. */
public final class IndexHost {
  /** Trimming the log and deleting a generation's files both take less than this. */
  private static final long SHED_AFTER_NANOS = SECONDS.toNanos(10);

  /** A former leader may have a day's blocks to open, and its successor compares meanwhile. */
  private static final long LONGEST_CATCH_UP_NANOS = SECONDS.toNanos(30);

  /** A slot's first two sites get nearly all of its records. */
  private static final int BUSY_READERS = 2;

  private final Host host;
  private final ReplicatedLog log;
  private final Supplier<Ledger> ledger;
  private final List<IndexReplica> replicas = new ArrayList<>();
  private final Hops hops;
  private final BackgroundShare share;
  private final Backlogs backlogs;
  private final Runnable onMalformed;
  private final RecentEnds recentEnds = new RecentEnds();
  private @Nullable IndexRouter router;

  // Whether this is a home node, and what that was worked out from.
  private boolean isHomeNode;
  private @Nullable Configuration homeConfiguration;
  private List<Integer> homeMembers = List.of();

  // The slots of which this is a home node, a bit each, and the members that they follow from.
  private int homeSlots;
  private List<Integer> owning = List.of();

  // The leader that has last written to this node, and how many hops each has had from the other.
  private int leader = ReplicatedLog.NOBODY;
  private long term = -1;
  private long sent;
  private long received;

  /** When the node last had room, or gave up records. */
  private long roomyNanos;

  /** When its log was last not ready. */
  private long unreadyNanos;

  /**
   * @param storage opens a slot's records
   * @param onMalformed told of each letter that cannot be read
   */
  public IndexHost(
      Host host,
      ReplicatedLog log,
      Outboxes outboxes,
      Supplier<Ledger> ledger,
      IntFunction<IndexStorage> storage,
      Runnable onMalformed) {
    this.host = host;
    this.log = log;
    this.ledger = ledger;
    this.onMalformed = onMalformed;
    hops = new Hops(host, log, outboxes, this::receiveInOrder);
    roomyNanos = host.loop().nanos();
    unreadyNanos = roomyNanos;
    share = new BackgroundShare(host.loop());
    backlogs = new Backlogs(host.loop(), share);
    for (int slot = 0; slot < ledger.get().topology().slots(); slot++) {
      replicas.add(
          new IndexReplica(
              host,
              slot,
              ledger,
              storage.apply(slot),
              backlogs,
              this::isSpared,
              this::send,
              onMalformed));
    }
  }

  private boolean isSpared(int slot) {
    return router != null && router.spares(slot);
  }

  /**
   * Begins this node's term as leader.
   *
   * @param onReport run when a report has come that needs an entry
   */
  public IndexRouter lead(Pipes pipes, Runnable onReport) {
    recentEnds.note(ledger.get().indexInput(), host.loop().nanos());
    router = new IndexRouter(host, log, ledger.get(), pipes, recentEnds, backlogs, hops, onReport);
    return router;
  }

  /**
   * Whether this is one of a few nodes that hold a slot's index, in a site that keeps that slot.
   * Where most nodes hold a slice, none stands out, unless one is kept free to lead.
   */
  public boolean isHomeNode() {
    Configuration latest = ledger.get().topology().configuration();
    if (!latest.equals(homeConfiguration) || !log.members().equals(homeMembers)) {
      homeConfiguration = latest;
      homeMembers = log.members();
      isHomeNode =
          IntStream.range(0, replicas.size())
              .filter(
                  slot ->
                      latest
                          .ranking(slot)
                          .limit(BUSY_READERS)
                          .anyMatch(site -> site == host.self().site()))
              .mapToLong(slot -> IndexLayout.of(slot, homeMembers, log).home())
              .filter(
                  home ->
                      2 * Long.bitCount(home) <= homeMembers.size()
                          || log.usualLeader() != ReplicatedLog.NOBODY)
              .anyMatch(home -> Bits.has(home, host.self().number()));
    }
    return isHomeNode;
  }

  /** Whether this node is a home node of some slot, and has yet to catch up with its site there. */
  public boolean awaitsFilling() {
    return IntStream.range(0, replicas.size())
        .anyMatch(slot -> isHomeOf(slot) && replicas.get(slot).awaitsFilling());
  }

  /**
   * Whether this follower is still making up for its restart. Until it has, its site could not lose
   * another node without delaying callers. After an outage the site needs it for its callers at
   * once, and no other replica is further on.
   */
  public boolean isCatchingUp() {
    return router == null
        && log.joinedWorkingSite()
        && host.loop().nanos() - unreadyNanos < LONGEST_CATCH_UP_NANOS
        && IntStream.range(0, replicas.size())
            .anyMatch(slot -> isHomeOf(slot) && replicas.get(slot).isCatchingUp());
  }

  private boolean isHomeOf(int slot) {
    List<Integer> latest = IndexLayout.owning(log, ledger.get().indexInput());
    if (!latest.equals(owning)) {
      owning = latest;
      homeSlots =
          ledger
              .get()
              .topology()
              .slotsWhere(
                  each -> Bits.has(IndexLayout.of(each, latest, log).home(), host.self().number()));
    }
    return Bits.has(homeSlots, slot);
  }

  /** See {@link dev.escrow.raft.model.StateMachine#mayLeave}. */
  public boolean mayLeave(int node) {
    return router != null && router.mayLeave(node);
  }

  /** What needs an operator, saying what to do. */
  public Optional<String> alarm() {
    return replicas.stream().anyMatch(IndexReplica::lacksRecords)
        ? Optional.of(
            "some of a fenced site's request IDs are on no running node, so refusals wait and their retries may be charged again; put back a disk that had them, or wait until they expire")
        : Optional.empty();
  }

  /** Follows each of the node's ticks. */
  public void tick() {
    advance();
    for (int slot = 0; slot < replicas.size(); slot++) {
      if (log.ready() && !isHomeOf(slot)) {
        replicas.get(slot).markUnfilledUnlessPolled();
      }
    }
  }

  /** A leader's backlogs also give way while its entries are delayed. */
  public void heed(BooleanSupplier entriesAreDelayed) {
    share.heed(entriesAreDelayed);
  }

  public void stopLeading() {
    heed(() -> false);
    router = null;
  }

  /** Follows each entry. */
  public void advance() {
    // A ledger that is still catching up would make the index redo work that the log has.
    if (log.ready()) {
      recentEnds.note(ledger.get().indexInput(), host.loop().nanos());
      replicas.forEach(IndexReplica::advance);
    } else {
      unreadyNanos = host.loop().nanos();
    }
    shedIfShortOfDisk();
  }

  /**
   * A node below its reserve takes no entries, and a site of such nodes forgets nothing. So its
   * indexes give up what can be fetched again, until it has room. Each slice's first node keeps
   * everything, so that the site still has a copy.
   */
  private void shedIfShortOfDisk() {
    long nowNanos = host.loop().nanos();
    if (!log.shortOfDisk()) {
      roomyNanos = nowNanos;
    } else if (nowNanos - roomyNanos >= SHED_AFTER_NANOS) {
      roomyNanos = nowNanos;
      for (int slot = 0; slot < replicas.size(); slot++) {
        if (!IndexLayout.of(slot, log.members(), log).isFirstOwner(host.self().number())) {
          replicas.get(slot).shed();
        }
      }
    }
  }

  public void receive(NodeId from, byte[] message) {
    hops.receive(from.number(), message, replicas.size());
  }

  private void receiveInOrder(Hop hop, int from) {
    try {
      receive(from, hop);
    } catch (MalformedException _) {
      onMalformed.run();
    }
  }

  private void receive(int from, Hop hop) {
    if (hop.term() != log.term() || !log.ready()) {
      return;
    }
    if (!hop.toLeader()) {
      receiveFromLeader(from, hop);
    } else if (router != null) {
      router.receiveFromNode(from, hop);
    }
  }

  private void receiveFromLeader(int from, Hop hop) {
    boolean missedSome = hop.term() != term || hop.number() != received;
    if (hop.term() != term) {
      term = hop.term();
      leader = from;
      sent = 0;
    }
    received = hop.number() + 1;
    if (missedSome) {
      replicas.forEach(IndexReplica::beginEpoch);
    }
    replicas.get(hop.letter().slot()).receive(hop.site(), hop.letter());
  }

  private void send(Letter letter, int site) {
    if (leader != ReplicatedLog.NOBODY) {
      hops.send(
          leader,
          new Hop(/* toLeader= */ true, term, sent++, site, letter),
          replicas.get(letter.slot()).spacingNanos());
    }
  }
}
