package dev.escrow.core;

import dev.escrow.core.Answer.No;
import dev.escrow.core.Request.Redeem;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Refusals that came after their caller had been told to retry, kept for that retry. Without them,
 * a partitioned site could never say no within 200 ms to a request that needs a far site.
 */
final class LateRefusals {
  /** Several retries in a row may go to a site that is down, and each ends in a long pause. */
  private static final long KEEP_MILLIS = 60_000;

  private static final int MAX_KEPT = 100_000;

  private record Kept(No reason, long units, long sinceMillis) {}

  private final SequencedMap<Key, Kept> byId = new LinkedHashMap<>();
  private final ToLongFunction<Key> localRights;

  LateRefusals(ToLongFunction<Key> localRights) {
    this.localRights = localRights;
  }

  void keep(Redeem request, No reason, long nowMillis) {
    byId.putLast(request.id().key(), new Kept(reason, request.units(), nowMillis));
  }

  /** The refusal kept for this retry, if it is still true. */
  @Nullable No take(Redeem retry) {
    // A forwarded retry may hear of it too late in its turn, so then it stays for the next.
    Kept kept = retry.forwarded() ? byId.get(retry.id().key()) : byId.remove(retry.id().key());
    return kept != null && holds(kept.reason, kept.units, retry) ? kept.reason : null;
  }

  /**
   * Whether a refusal of so many units may be given to this retry too. Any that local rights do not
   * cover may be cut off, and a fresh fetch for other units would be as late as the last.
   */
  boolean holds(No reason, long units, Redeem retry) {
    return reason == No.ID_REUSED
        ? retry.units() == units
        : retry.units() > localRights.applyAsLong(retry.account());
  }

  void forget(Key id) {
    byId.remove(id);
  }

  void expire(long nowMillis) {
    while (byId.size() > MAX_KEPT
        || (!byId.isEmpty()
            && nowMillis - byId.firstEntry().getValue().sinceMillis > KEEP_MILLIS)) {
      byId.pollFirstEntry();
    }
  }

  void save(Encoder out) {
    out.all(
        byId.entrySet(),
        entry -> {
          Kept kept = entry.getValue();
          entry.getKey().encode(out);
          out.count(kept.reason.ordinal()).count(kept.units).count(kept.sinceMillis);
        });
  }

  void load(Decoder in) {
    in.repeat(() -> byId.put(Key.decode(in), new Kept(in.oneOf(No.ALL), in.count(), in.count())));
  }
}
