package dev.escrow.node.lookup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.EntryIds;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.store.IdFindings;
import dev.escrow.store.Store;

/**
 * The request IDs of one log entry, with what the store holds for each. The leader gathers the
 * findings before it proposes the entry, and writes them after the entry's own bytes. Every replica
 * caches them before it applies the entry, so that its loop does not wait for the disk.
 */
public record IdPrefetch(EntryIds ids, IdFindings findings) {
  public static IdPrefetch decode(EntryIds ids, Decoder in) {
    return new IdPrefetch(ids, IdFindings.decode(in));
  }

  /**
   * The leader's, less the keys that the entry's version does not {@linkplain EntryIds look up}.
   */
  public IdPrefetch of(Entry entry) {
    return entry.version() == ProtocolVersion.NEWEST
        ? this
        : new IdPrefetch(EntryIds.of(entry), findings);
  }

  public Encoder encode(Encoder out) {
    return findings.encode(out);
  }

  public void prime(Store store) {
    findings.prime(store, ids);
  }
}
