package dev.escrow.ledger.ids;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.RefundPart;
import dev.escrow.ledger.model.RefundParts;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores the {@link RefundParts} of every own ID that has been refunded or prolonged. They lie
 * among the {@link OwnIds}, and are stored after their charges, so they are kept for at least as
 * long.
 *
 * <p>A part takes one record in the fields of a charge, and a second if a void bears on it.
 */
public final class RefundRecords {
  // A part's record has these flags in place of a sequence number.
  private static final int VOID_FOLLOWS = 1;
  private static final int PART_FOLLOWS = 2;

  private final OwnIds storage;

  RefundRecords(OwnIds storage) {
    this.storage = storage;
  }

  /** It keeps the ID's prefix, so that the node which finds the ID can find it too. */
  public static Key firstKey(Key id) {
    return new Key(id.high(), ~id.low());
  }

  public RefundParts get(Key id) {
    Key first = firstKey(id);
    List<RefundPart> parts = new ArrayList<>(1);
    int rank = 0;
    for (Charge next = storage.get(first, rank); next != null; ) {
      long flags = Position.sequence(next.position());
      Charge voided = (flags & VOID_FOLLOWS) == 0 ? null : storage.get(first, ++rank);
      parts.add(
          new RefundPart(
              next.site(),
              next.generation(),
              voided == null ? 0 : voided.units(),
              next.units(),
              voided == null ? 0 : voided.position()));
      next = (flags & PART_FOLLOWS) == 0 ? null : storage.get(first, ++rank);
    }
    return new RefundParts(parts);
  }

  public void put(Key id, RefundParts parts) {
    Key first = firstKey(id);
    int rank = 0;
    int left = parts.all().size();
    for (RefundPart part : parts.all()) {
      boolean hasVoid = part.voided() > 0 || part.covered() > 0;
      int flags = (hasVoid ? VOID_FOLLOWS : 0) | (--left > 0 ? PART_FOLLOWS : 0);
      storage.put(first, rank++, part.upTo(), part.payer(), Position.of(part.generation(), flags));
      if (hasVoid) {
        storage.put(first, rank++, part.voided(), part.payer(), part.covered());
      }
    }
  }
}
