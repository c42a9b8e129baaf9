package dev.escrow.node;

import dev.escrow.core.IdKind;
import dev.escrow.core.Key;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.store.Findings;
import dev.escrow.store.Slice;
import dev.escrow.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Has each request ID looked up by a node that keeps the filters of its {@link Slice} in memory.
 * Node n keeps slice n modulo the number of slices, which the system property {@code escrow.slices}
 * gives. With one slice, which is the default, the leader looks every ID up itself.
 *
 * <p>Any replica's findings are true, since it applies only committed entries. So a question that
 * is not answered in time goes to the slice's next owner, and at last to this node's own disk.
 *
 * <p>This is a prototype: a slice whose owners are all down is not given to another node.
 */
final class IdRouter {
  private static final long TIMEOUT_NANOS = Millis.toNanos(20);

  /** A node that has missed a timeout is not asked for this long, unless its answer still comes. */
  private static final long AVOIDED_NANOS = Millis.toNanos(1_000);

  private final Host host;
  private final Store store;
  private final int slices;
  private final int nodes;
  private final BooleanSupplier serving;
  private final Counters counters;
  private final Encoder out = new Encoder();
  private final Map<Long, Consumer<Findings>> awaited = new HashMap<>();
  private final Map<Integer, Long> timedOutNanos = new HashMap<>();
  private long nextQuestion;

  IdRouter(Host host, Store store, int nodes, BooleanSupplier serving, Counters counters) {
    this.host = host;
    this.store = store;
    this.nodes = nodes;
    this.serving = serving;
    this.counters = counters;
    slices = slices(nodes);
    // An answer that was meant for this node's previous process must not match a new question.
    nextQuestion = slices == 1 ? 0 : host.loop().random().nextLong();
  }

  private static int slices(int nodes) {
    return Math.min(nodes, Integer.getInteger("escrow.slices", 1));
  }

  static Slice sliceOf(int node, int nodes) {
    return new Slice(node % slices(nodes), slices(nodes));
  }

  /** As {@link Store#find}. */
  void find(IdKind kind, List<Key> ids, Consumer<Findings> done) {
    if (ids.isEmpty()) {
      store.find(kind, ids, done);
      return;
    }
    long startNanos = host.loop().nanos();
    Map<Integer, List<Key>> bySlice = new TreeMap<>();
    for (Key id : ids) {
      bySlice.computeIfAbsent(Slice.indexOf(id.high(), slices), _ -> new ArrayList<>()).add(id);
    }
    List<Findings> parts = new ArrayList<>();
    Consumer<Findings> gather =
        part -> {
          parts.add(part);
          if (parts.size() == bySlice.size()) {
            counters.idLookups++;
            counters.idLookupNanos += host.loop().nanos() - startNanos;
            done.accept(parts.stream().reduce(Findings::and).orElseThrow());
          }
        };
    bySlice.forEach(
        (slice, keys) -> {
          if (slice == host.self().number() % slices) {
            store.find(kind, keys, gather);
          } else {
            ask(slice, kind, keys, gather);
          }
        });
  }

  private void ask(int owner, IdKind kind, List<Key> keys, Consumer<Findings> done) {
    if (owner >= nodes) {
      counters.idFallbackKeys += keys.size();
      store.find(kind, keys, done);
      return;
    }
    Long timedOut = timedOutNanos.get(owner);
    if (timedOut != null && host.loop().nanos() - timedOut < AVOIDED_NANOS) {
      ask(owner + slices, kind, keys, done);
      return;
    }
    long question = nextQuestion++;
    awaited.put(question, done);
    out.flag(true).word(question).count(kind.ordinal()).all(keys, key -> key.encode(out));
    send(owner);
    counters.idQuestions++;
    host.loop()
        .schedule(
            TIMEOUT_NANOS,
            () -> {
              if (awaited.remove(question) != null) {
                counters.idTimeouts++;
                timedOutNanos.put(owner, host.loop().nanos());
                ask(owner + slices, kind, keys, done);
              }
            });
  }

  void receive(NodeId from, byte[] message) {
    var in = new Decoder(message);
    boolean isQuestion = in.flag();
    long question = in.word();
    if (!isQuestion) {
      Findings findings = Findings.decode(in);
      timedOutNanos.remove(from.number());
      Consumer<Findings> done = awaited.remove(question);
      if (done != null) {
        done.accept(findings);
      }
    } else if (serving.getAsBoolean()) {
      // A node that is catching up stays silent: its old findings would make every replica read.
      IdKind kind = IdKind.ALL.get(in.below(IdKind.ALL.size()));
      store.find(
          kind,
          in.all(() -> Key.decode(in)),
          findings -> {
            findings.encode(out.flag(false).word(question));
            send(from.number());
          });
    }
  }

  private void send(int node) {
    host.network().send(new NodeId(host.self().site(), node), Channel.LOOKUPS, out.take());
  }
}
