package dev.escrow.node;

import java.util.LinkedHashMap;
import java.util.Map;

/** A node's running totals. */
final class Counters {
  long transfers;
  long movedUnits;
  long wanWaits;
  long malformedMessages;
  long linkRetries;
  long stalledMillis;
  long idLookups;
  long idLookupNanos;
  long idQuestions;
  long idTimeouts;
  long idFallbackKeys;

  Map<String, Long> byName() {
    Map<String, Long> counters = new LinkedHashMap<>();
    counters.put("escrow_transfers_total", transfers);
    counters.put("escrow_moved_units_total", movedUnits);
    counters.put("escrow_wan_waits_total", wanWaits);
    counters.put("escrow_malformed_messages_total", malformedMessages);
    counters.put(NodeStatus.LINK_RETRIES, linkRetries);
    counters.put(NodeStatus.STALLED_MILLIS, stalledMillis);
    counters.put("escrow_id_lookups_total", idLookups);
    counters.put("escrow_id_lookup_micros_total", idLookupNanos / 1_000);
    counters.put("escrow_id_questions_total", idQuestions);
    counters.put("escrow_id_timeouts_total", idTimeouts);
    counters.put("escrow_id_fallback_keys_total", idFallbackKeys);
    return counters;
  }
}
