package dev.escrow.store;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.EntryIds;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Request;
import dev.escrow.store.ids.Findings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The {@link Findings} for some request IDs of every kind, and for the keys that {@linkplain
 * EntryIds#following follow} from those. They do not list the IDs that had no charge, so whoever
 * holds them must know which IDs were looked up.
 *
 * @param byKind one for each {@link IdKind}
 */
public record IdFindings(List<Findings> byKind) {
  /**
   * Looks all kinds up side by side, so that their reads of the disk overlap. It calls {@code done}
   * at once if the store needs no file for this. See {@link Store#find}.
   */
  public static void lookUp(Store store, EntryIds ids, Consumer<IdFindings> done) {
    Map<IdKind, Findings> found = new EnumMap<>(IdKind.class);
    for (IdKind kind : IdKind.ALL) {
      lookUp(
          store,
          ids,
          kind,
          findings -> {
            found.put(kind, findings);
            if (found.size() == IdKind.ALL.size()) {
              done.accept(new IdFindings(new ArrayList<>(found.values())));
            }
          });
    }
  }

  private static void lookUp(Store store, EntryIds ids, IdKind kind, Consumer<Findings> done) {
    store.find(
        kind,
        ids.of(kind),
        first ->
            store.find(
                kind,
                ids.following(kind, first.charges()),
                further -> done.accept(first.and(List.of(further)))));
  }

  private Findings of(IdKind kind) {
    return byKind.get(kind.ordinal());
  }

  /** Whether they show that the request's ID has been used or cancelled here. */
  public boolean haveRecordOf(Request.Redeem request) {
    return of(IdKind.of(request, request.id())).charges().containsKey(request.id().key());
  }

  /** See {@link Store#recognizes}. */
  public boolean areRecognizedBy(Store store) {
    for (IdKind kind : IdKind.ALL) {
      if (!store.recognizes(kind, of(kind))) {
        return false;
      }
    }
    return true;
  }

  /** See {@link Findings#and}. */
  public IdFindings and(Collection<IdFindings> others) {
    if (others.isEmpty()) {
      return this;
    }
    List<Findings> joined = new ArrayList<>();
    for (IdKind kind : IdKind.ALL) {
      List<Findings> ofKind = new ArrayList<>();
      for (IdFindings other : others) {
        ofKind.add(other.of(kind));
      }
      joined.add(of(kind).and(ofKind));
    }
    return new IdFindings(List.copyOf(joined));
  }

  /** The IDs must be those that were looked up, or some of them. See {@link Store#prime}. */
  public void prime(Store store, EntryIds ids) {
    for (IdKind kind : IdKind.ALL) {
      Findings found = of(kind);
      store.prime(kind, ids.following(kind, found.charges()), found);
      store.prime(kind, ids.of(kind), found);
    }
  }

  public Encoder encode(Encoder out) {
    byKind.forEach(found -> found.encode(out));
    return out;
  }

  public static IdFindings decode(Decoder in) {
    var byKind = new Findings[IdKind.ALL.size()];
    for (int kind = 0; kind < byKind.length; kind++) {
      byKind[kind] = Findings.decode(in);
    }
    return new IdFindings(List.of(byKind));
  }
}
