package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.dedup.DuplicateIndex;
import dev.escrow.ledger.dedup.RecoveryPage;
import dev.escrow.ledger.dedup.RecoveryRequest;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.node.dedup.IndexMessage.ListSources;
import dev.escrow.node.dedup.IndexMessage.Page;
import dev.escrow.node.dedup.IndexMessage.ReadPage;
import dev.escrow.node.dedup.IndexMessage.Sources;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The messages by which one replica reads absent payers' records, and serves them to others.
 *
 * <p>At each poll a recovering replica asks every member's leader which nodes to read, and it reads
 * each of those a page at a time. A request is repeated only when a much later question to the same
 * site has been answered first, so a link that is only slow carries no page twice. A replica that
 * is being filled first reads the nodes that its own leader's polls name, in the same way.
 */
final class RecoveryExchange {
  private static final int PAGE_RECORDS = 4096;

  /** A source gets so many polls to read a page before the request is taken for lost. */
  private static final int ROUNDS_TO_ANSWER = 4;

  /** A recovery that lacks records reads every node again after so many polls. */
  private static final int ROUNDS_TO_SEARCH_AGAIN = 20;

  /** A read never ends if the storage is lost meanwhile, so it is given up after this long. */
  private static final long LONGEST_READ_NANOS = SECONDS.toNanos(10);

  private record Asked(RecoveryRequest request, long round) {}

  private final Loop loop;
  private final int slot;
  private final int node;
  private final DuplicateIndex index;
  private final ObjIntConsumer<Letter> toSite;
  private final Map<NodeId, Asked> asked = new HashMap<>();

  /** When the read for each asker began. It has one at a time. */
  private final Map<NodeId, Long> readingNanos = new HashMap<>();

  private long round;

  /**
   * The one source whose long transfer goes on. The others wait until it has moved this replica's
   * cursors, and then have little left to send.
   */
  private @Nullable NodeId longSource;

  private final Set<NodeId> waiting = new HashSet<>();

  RecoveryExchange(
      Loop loop, int slot, int node, DuplicateIndex index, ObjIntConsumer<Letter> toSite) {
    this.loop = loop;
    this.slot = slot;
    this.node = node;
    this.index = index;
    this.toSite = toSite;
  }

  /**
   * @param present see {@link IndexMessage.Poll}
   */
  void onPoll(Ledger ledger, long present) {
    round++;
    long neighbours = present & ~(1L << node);
    if (present != 0) {
      index.expectNeighbours(neighbours);
    }
    if (round % ROUNDS_TO_SEARCH_AGAIN == 0) {
      index.searchAgain();
    }
    if (longSource != null && !Bits.has(inReach(ledger), longSource.site())) {
      endLongTransfer();
    }
    if (index.readsNeighbours()) {
      int self = ledger.indexInput().self();
      if (longSource != null && longSource.site() != self) {
        endLongTransfer();
      }
      read(self, neighbours, round, ledger);
    } else if (index.isRecovering()) {
      Configuration configuration = ledger.topology().configuration();
      Letter question = Letter.toLeader(slot, node, new ListSources(configuration, round));
      for (int member : Bits.of(inReach(ledger))) {
        toSite.accept(question, member);
      }
    }
  }

  private static int inReach(Ledger ledger) {
    return ledger.topology().roster().members() & ~ledger.view().cut();
  }

  private void endLongTransfer() {
    longSource = null;
    waiting.clear();
  }

  void onSources(int member, Sources sources, Ledger ledger) {
    if (ledger.topology().configuration().equals(sources.question().configuration())
        && !index.readsNeighbours()) {
      index.expectSources(member, sources.nodes(), sources.stored());
      read(member, sources.nodes(), sources.question().round(), ledger);
    }
  }

  /** Asks each of the nodes, unless it had been asked shortly before the round that listed it. */
  private void read(int member, long nodes, long listedRound, Ledger ledger) {
    Configuration configuration = ledger.topology().configuration();
    if (longSource != null
        && longSource.site() == member
        && !Bits.has(nodes, longSource.number())) {
      endLongTransfer();
    }
    for (int number : Bits.of(nodes)) {
      var source = new NodeId(member, number);
      Asked last = asked.get(source);
      if (last == null
          || !last.request.configuration().equals(configuration)
          || listedRound - last.round >= ROUNDS_TO_ANSWER) {
        ask(source);
      }
    }
  }

  private void ask(NodeId source) {
    RecoveryRequest request = index.recoveryRequest(source.site(), source.number());
    asked.remove(source);
    if (request == null && source.equals(longSource)) {
      endLongTransfer();
    } else if (request != null && !waiting.contains(source)) {
      asked.put(source, new Asked(request, round));
      send(source, new ReadPage(request));
    }
  }

  void onPage(int member, int number, RecoveryPage page) {
    var source = new NodeId(member, number);
    Asked last = asked.get(source);
    // A page that finds no room is treated as lost, so that it is not fetched again at once.
    if (last != null
        && last.request.equals(page.request())
        && (page.records().isEmpty() || index.hasRoom())) {
      index.accept(member, number, page);
      if (page.records().size() >= PAGE_RECORDS / 4) {
        if (longSource == null) {
          longSource = source;
        } else if (!source.equals(longSource)) {
          waiting.add(source);
        }
      }
      if (page.next() == page.request().from()) {
        asked.remove(source); // The source is reading its disk, so the next poll asks again.
      } else {
        ask(source);
      }
    }
  }

  void serve(int site, int number, RecoveryRequest request) {
    var asker = new NodeId(site, number);
    Long begunNanos = readingNanos.get(asker);
    if (begunNanos != null && loop.nanos() - begunNanos < LONGEST_READ_NANOS) {
      return;
    }
    readingNanos.put(asker, loop.nanos());
    if (!index.serve(request, PAGE_RECORDS, page -> answer(asker, page))) {
      readingNanos.remove(asker);
    }
  }

  private void answer(NodeId asker, RecoveryPage page) {
    readingNanos.remove(asker);
    send(asker, new Page(page));
  }

  private void send(NodeId to, IndexMessage message) {
    toSite.accept(Letter.toNodes(slot, node, 1L << to.number(), message), to.site());
  }
}
