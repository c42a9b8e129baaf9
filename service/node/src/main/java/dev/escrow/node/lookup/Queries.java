package dev.escrow.node.lookup;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;

import dev.escrow.host.Loop;
import dev.escrow.ledger.EntryIds;
import dev.escrow.node.config.Millis;
import dev.escrow.node.lookup.LookupMessage.Busy;
import dev.escrow.node.lookup.LookupMessage.Found;
import dev.escrow.node.lookup.LookupMessage.Question;
import dev.escrow.node.lookup.LookupMessage.Reply;
import dev.escrow.node.status.Counters;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.store.IdFindings;
import dev.escrow.store.Store;
import dev.escrow.store.lsm.Slice;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's open lookups. Each is for some IDs of one slice, and asks one owner after another
 * until any of those that it has asked gives findings.
 */
final class Queries {
  private static final int MOST_OWNERS_ASKED = 3;
  private static final long INSIST_EVERY_NANOS = Millis.toNanos(40);

  private static final class Query {
    final long number;
    final Slice slice;
    final EntryIds ids;
    final BooleanSupplier insists;
    final Consumer<@Nullable IdFindings> done;
    int questions;

    /** The node that was asked last, unless it has declined. */
    int awaited = NOBODY;

    boolean insistent;

    Query(
        long number,
        Slice slice,
        EntryIds ids,
        BooleanSupplier insists,
        Consumer<@Nullable IdFindings> done) {
      this.number = number;
      this.slice = slice;
      this.ids = ids;
      this.insists = insists;
      this.done = done;
    }
  }

  private final Loop loop;
  private final ReplicatedLog log;
  private final Store store;
  private final LongSupplier entries;
  private final OwnerChoice choice;
  private final Counters counters;
  private final BiConsumer<Integer, Question> wire;
  private final Map<Long, Query> open = new HashMap<>();
  private long nextNumber;

  /**
   * @param firstNumber at random, so that a reply to an earlier process is not taken for its own
   * @param wire carries a question to a node. The reply may come before it returns
   */
  Queries(
      Loop loop,
      ReplicatedLog log,
      Store store,
      LongSupplier entries,
      OwnerChoice choice,
      Counters counters,
      long firstNumber,
      BiConsumer<Integer, Question> wire) {
    this.loop = loop;
    this.log = log;
    this.store = store;
    this.entries = entries;
    this.choice = choice;
    this.counters = counters;
    this.wire = wire;
    nextNumber = firstNumber;
  }

  /**
   * Calls {@code done} once, perhaps at once, and with null if no findings came.
   *
   * @param insists whether to go on although no owner is likely to answer soon. Only a leader may
   */
  void start(
      Slice slice, EntryIds ids, BooleanSupplier insists, Consumer<@Nullable IdFindings> done) {
    counters.leadersLookups += log.leads() ? 1 : 0;
    var query = new Query(nextNumber++, slice, ids, insists, done);
    open.put(query.number, query);
    askNext(query);
  }

  private void askNext(Query query) {
    long now = loop.nanos();
    int slice = query.slice.number();
    boolean outdated = query.slice.count() != choice.ownership().sliceCount();
    if (outdated || (query.questions >= MOST_OWNERS_ASKED && !query.insists.getAsBoolean())) {
      end(query, null);
      return;
    }
    int owner = choice.next(slice, log.leader(), now, avoided -> probe(avoided, query.slice));
    query.insistent = owner == NOBODY;
    if (!query.insistent) {
      ask(query, owner, choice.patienceNanos());
    } else if (query.insists.getAsBoolean()) {
      ask(query, choice.lastResort(slice, log.followersInTouch(), now), INSIST_EVERY_NANOS);
    } else {
      end(query, null);
    }
  }

  private void ask(Query query, int node, long patienceNanos) {
    counters.repeatedLookups += query.questions > 0 ? 1 : 0;
    int questions = ++query.questions;
    query.awaited = node;
    wire.accept(node, question(query.number, query.slice, query.insistent, query.ids));
    if (open.containsKey(query.number)) {
      loop.schedule(
          patienceNanos,
          () -> {
            if (open.containsKey(query.number) && query.questions == questions) {
              runOutOfPatience(query);
            }
          });
    }
  }

  private void runOutOfPatience(Query query) {
    if (query.awaited != NOBODY) {
      choice.noteFailure(query.awaited, loop.nanos());
    }
    askNext(query);
  }

  private void probe(int node, Slice slice) {
    wire.accept(node, question(nextNumber++, slice, false, new EntryIds()));
  }

  private Question question(long number, Slice slice, boolean insistent, EntryIds ids) {
    return new Question(number, loop.nanos(), slice, entries.getAsLong(), insistent, ids);
  }

  void receive(int from, Reply reply) {
    long now = loop.nanos();
    Query query = open.get(reply.number());
    // A front may lag behind an owner, so only the leader can judge findings.
    if (reply instanceof Found found && (!log.leads() || found.findings().areRecognizedBy(store))) {
      choice.noteFindings(from, now - reply.askedNanos());
      if (query != null) {
        end(query, found.findings());
      }
      return;
    }
    if (reply instanceof Busy) {
      choice.noteBusy(from, now);
    } else {
      choice.noteFailure(from, now);
    }
    if (query != null && query.awaited == from) {
      query.awaited = NOBODY;
      if (!query.insistent) {
        askNext(query);
      }
    }
  }

  private void end(Query query, @Nullable IdFindings findings) {
    open.remove(query.number);
    query.done.accept(findings);
  }
}
