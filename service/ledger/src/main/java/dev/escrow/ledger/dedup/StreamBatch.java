package dev.escrow.ledger.dedup;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Position;
import java.util.List;

/**
 * Every record that a payer still keeps of one slot's stream, after one {@link Position} and up to
 * another. It may have none, and then only moves its reader's cursor.
 */
public record StreamBatch(
    int payer, int slot, long after, long through, List<ChargeRecord> records) {}
