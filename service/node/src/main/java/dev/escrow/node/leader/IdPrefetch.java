package dev.escrow.node.leader;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.EntryIds;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.store.Store;
import dev.escrow.store.ids.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the store holds for the request IDs of one log entry. The leader looks them up in the
 * background before it proposes the entry, and writes what it found after the entry's own bytes.
 * Every replica caches that before it applies the entry. So only the leader reads its disk for IDs,
 * and no node's loop waits for the disk.
 *
 * @param findings one for each {@link IdKind}
 */
public record IdPrefetch(EntryIds ids, List<Findings> findings) {
  /** Calls {@code done} at once if the store needs no file for this. */
  static void lookUp(Store store, EntryIds ids, Consumer<IdPrefetch> done) {
    new IdPrefetch(ids, new ArrayList<>()).lookUpNextKind(store, done);
  }

  private void lookUpNextKind(Store store, Consumer<IdPrefetch> done) {
    if (findings.size() == IdKind.ALL.size()) {
      done.accept(this);
      return;
    }
    IdKind kind = IdKind.ALL.get(findings.size());
    store.find(
        kind,
        ids.of(kind),
        first ->
            store.find(
                kind,
                ids.following(kind, first.charges()),
                further -> {
                  findings.add(first.and(further));
                  lookUpNextKind(store, done);
                }));
  }

  /** Takes in another lookup, whose IDs go into the same entry. */
  void add(IdPrefetch other) {
    ids.addAll(other.ids);
    for (int kind = 0; kind < findings.size(); kind++) {
      findings.set(kind, findings.get(kind).and(other.findings.get(kind)));
    }
  }

  /** The IDs must be those that were looked up, or some of them. */
  public static IdPrefetch decode(EntryIds ids, Decoder in) {
    return new IdPrefetch(ids, IdKind.ALL.stream().map(_ -> Findings.decode(in)).toList());
  }

  Encoder encode(Encoder out) {
    findings.forEach(found -> found.encode(out));
    return out;
  }

  public void prime(Store store) {
    for (IdKind kind : IdKind.ALL) {
      Findings found = findings.get(kind.ordinal());
      store.prime(kind, ids.following(kind, found.charges()), found);
      store.prime(kind, ids.of(kind), found);
    }
  }
}
