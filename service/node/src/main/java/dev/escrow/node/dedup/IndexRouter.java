package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.base.Decoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.dedup.ChargeSource.Agreement;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.dedup.IndexMessage.Fetch;
import dev.escrow.node.dedup.IndexMessage.ListSources;
import dev.escrow.node.dedup.IndexMessage.Poll;
import dev.escrow.node.dedup.IndexMessage.Report;
import dev.escrow.node.dedup.IndexMessage.Sources;
import dev.escrow.node.dedup.IndexMessage.Status;
import dev.escrow.node.dedup.IndexMessage.Survey;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What a leader does for the duplicate index in one term. All letters between sites pass through
 * the two leaders, since their link already has detours, couriers and authentication.
 */
public final class IndexRouter {
  static final long POLL_NANOS = MILLISECONDS.toNanos(250);

  private final Host host;
  private final int self;
  private final long term;
  private final ReplicatedLog log;
  private final Ledger ledger;
  private final Pipes pipes;
  private final Consumer<Hop> toOwnReplicas;
  private final Runnable onReport;
  private final int slots;
  private final ReplicaChoice choice;
  private final StreamSenders senders;
  private final PendingReports reports;

  // How many hops have gone to each node, and come from it.
  private final long[] sent = new long[Long.SIZE];
  private final long[] received = new long[Long.SIZE];

  /** By slot and payer, the highest cursor that a replica has had in this term. */
  private final StreamMark[][] highestCursors;

  /** By slot and reader, the last of its cursors that agreed with this site's stream. */
  private final StreamMark[][] agreedCursors;

  private long polledNanos;

  /** Whether a replica has asked for sources since the last poll. */
  private boolean recovering;

  /** The home nodes for which a recovery has had to wait, a bit each. */
  private long missing;

  IndexRouter(
      Host host,
      ReplicatedLog log,
      Ledger ledger,
      Pipes pipes,
      RecentEnds recentEnds,
      Consumer<Hop> toOwnReplicas,
      Runnable onReport) {
    this.toOwnReplicas = toOwnReplicas;
    this.host = host;
    this.log = log;
    this.ledger = ledger;
    this.pipes = pipes;
    this.onReport = onReport;
    self = host.self().site();
    term = log.term();
    slots = ledger.topology().slots();
    long now = host.loop().nanos();
    choice = new ReplicaChoice(slots, now);
    highestCursors = noCursors(slots);
    agreedCursors = noCursors(slots);
    senders =
        new StreamSenders(
            host.self(), slots, ledger.indexInput().ownStreams(), pipes, recentEnds, host.loop());
    reports = new PendingReports(ledger.indexInput());
    polledNanos = now - POLL_NANOS;
    chooseReplicas(now);
  }

  private static StreamMark[][] noCursors(int slots) {
    var cursors = new StreamMark[slots][Topology.MAX_SITES];
    for (StreamMark[] bySite : cursors) {
      Arrays.fill(bySite, StreamMark.NONE);
    }
    return cursors;
  }

  public void tick(long nowNanos) {
    if (ledger.stopped()) {
      return;
    }
    if (nowNanos - polledNanos >= POLL_NANOS) {
      polledNanos = nowNanos;
      chooseReplicas(nowNanos);
      for (int slot = 0; slot < slots; slot++) {
        deliver(self, Letter.toReplicas(slot, host.self().number(), new Poll()));
        long surveyed = choice.beginPoll(slot, recovering, nowNanos);
        deliver(self, Letter.toNodes(slot, host.self().number(), surveyed, new Survey()));
      }
      recovering = false;
    }
    sendStreams();
  }

  private void chooseReplicas(long nowNanos) {
    long inTouch = 1L << host.self().number();
    for (int follower : log.followersInTouch()) {
      inTouch |= 1L << follower;
    }
    long[] before = IntStream.range(0, slots).mapToLong(choice::replicas).toArray();
    choice.update(log.members(), inTouch, nowNanos);
    for (int slot = 0; slot < slots; slot++) {
      for (int node : Bits.of(choice.replicas(slot) & ~before[slot])) {
        sent[node]++; // It has missed the letters to the replicas, so it must see a gap.
      }
    }
  }

  private void sendStreams() {
    senders.send(ledger.topology().configuration(), ledger.view().cut(), host.loop().nanos());
  }

  public boolean hasReports() {
    return !reports.isEmpty();
  }

  /** Takes the reports for the next entry. */
  public List<IndexReport> takeReports() {
    return reports.take();
  }

  /** Follows each entry, so that awaited charges leave with the totals that name them. */
  public void applied(List<IndexReport> logged) {
    reports.applied(logged);
    sendStreams();
  }

  /** Takes a message from that site's pipe. */
  public void receiveFromSite(int site, byte[] message) {
    deliver(site, Letter.decode(new Decoder(message), slots));
  }

  void receiveFromNode(int node, Hop hop) {
    if (hop.number() != received[node]) {
      sent[node]++; // The node will see a gap too, and so repeat its fetches.
    }
    received[node] = hop.number() + 1;
    if (hop.site() == self) {
      deliver(self, hop.letter());
    } else if (ledger.topology().roster().has(hop.site())) {
      pipes.write(hop.site(), hop.letter().encode(), /* awaited= */ false);
    }
  }

  private void deliver(int fromSite, Letter letter) {
    switch (letter.audience()) {
      case LEADER -> open(new NodeId(fromSite, letter.author()), letter);
      case REPLICAS -> passOn(fromSite, letter, choice.replicas(letter.slot()));
      case NODES -> passOn(fromSite, letter, letter.nodes());
    }
  }

  private void passOn(int fromSite, Letter letter, long nodes) {
    for (int node : Bits.of(nodes)) {
      var hop = new Hop(/* toLeader= */ false, term, sent[node]++, fromSite, letter);
      if (Bits.has(choice.heard(), node)) {
        hop.send(host, node, toOwnReplicas);
      }
    }
  }

  private void open(NodeId author, Letter letter) {
    long now = host.loop().nanos();
    switch (IndexMessage.decode(letter.message())) {
      case Fetch fetch -> senders.onFetch(letter.slot(), author, fetch, now);
      case ListSources question -> listSources(letter.slot(), author, question);
      case Status status when author.site() == self ->
          onStatus(letter.slot(), author.number(), status, now);
      case Report(var report) when author.site() == self && report.slot() == letter.slot() -> {
        reports.offer(author.number(), report);
        if (hasReports()) {
          onReport.run();
        }
      }
      default -> throw new MalformedException("an index message that is not for a leader");
    }
  }

  private void onStatus(int slot, int node, Status status, long nowNanos) {
    boolean current = true;
    for (int payer : Bits.of(ledger.topology().roster().members())) {
      StreamMark cursor =
          payer < status.cursors().size() ? status.cursors().get(payer) : StreamMark.NONE;
      highestCursors[slot][payer] = highestCursors[slot][payer].orLater(cursor);
      current &= cursor.position() >= watermark(slot, payer);
    }
    choice.onStatus(slot, node, current, status.hasRoom(), nowNanos);
  }

  /** A node holds all of a slot's ranges, so they all have the same watermarks. */
  private long watermark(int slot, int payer) {
    return ledger.indexInput().logged(slot, 0).of(payer);
  }

  /**
   * How far this site is known to have fetched each of the payer's streams, by slot. The logged
   * watermark has no checksum, so it serves only until a replica has stated a cursor.
   */
  public List<StreamMark> chargesHeld(int payer) {
    return IntStream.range(0, slots)
        .mapToObj(
            slot ->
                highestCursors[slot][payer].orLater(
                    new StreamMark(watermark(slot, payer), StreamMark.UNKNOWN)))
        .toList();
  }

  /** Holds another site's {@link #chargesHeld} against this site's streams. */
  public Agreement check(int reader, List<StreamMark> cursors) {
    Agreement all = Agreement.AGREES;
    for (int slot = 0; slot < Math.min(slots, cursors.size()); slot++) {
      StreamMark cursor = cursors.get(slot);
      if (cursor.equals(agreedCursors[slot][reader])) {
        continue;
      }
      switch (ledger.indexInput().ownStreams().check(slot, cursor)) {
        case AGREES -> agreedCursors[slot][reader] = cursor;
        case PENDING -> all = Agreement.PENDING;
        case CONTRADICTS -> {
          return Agreement.CONTRADICTS;
        }
      }
    }
    return all;
  }

  private void listSources(int slot, NodeId asker, ListSources question) {
    if (!question.configuration().equals(ledger.topology().configuration())) {
      return;
    }
    recovering = true;
    if (choice.missingForRecovery(slot) != 0) {
      missing |= choice.missingForRecovery(slot);
      return;
    }
    var sources = new Sources(question, choice.present());
    Letter answer = Letter.toNodes(slot, host.self().number(), 1L << asker.number(), sources);
    if (asker.site() == self) {
      deliver(self, answer);
    } else {
      pipes.write(asker.site(), answer.encode(), /* awaited= */ false);
    }
  }

  /** What needs an operator, each saying what to do. */
  public List<String> alarms() {
    long full = 0;
    long awaited = 0;
    for (int slot = 0; slot < slots; slot++) {
      full |= choice.full(slot, polledNanos);
      awaited |= missing & choice.missingForRecovery(slot);
    }
    List<String> alarms = new ArrayList<>();
    if (full != 0) {
      alarms.add(
          "the duplicate index on this site's nodes %s takes no more request IDs; give their disks more space"
              .formatted(Arrays.toString(Bits.of(full))));
    }
    if (awaited != 0) {
      alarms.add(
          "this site's nodes %s are down and may hold a fenced site's request IDs, so some refusals wait; start one of them, or retire them"
              .formatted(Arrays.toString(Bits.of(awaited))));
    }
    return alarms;
  }
}
