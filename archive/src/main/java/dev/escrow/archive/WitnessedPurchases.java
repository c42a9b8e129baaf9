package dev.escrow.archive;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.Event;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Restores an expiring purchase whose event is lost, from the event of a site that witnessed it.
 *
 * <p>A witness's event makes no lot by itself. It can come after the seller's lot has been spent
 * and forgotten, and a second lot would then expire at the cost of other units.
 */
record WitnessedPurchases(Database database) {
  /**
   * Takes an event that has an expiry, and has just been appended. A row is about the last purchase
   * with its reference. A witness tells of a new one only if that also has another expiry, since it
   * may repeat itself at any time.
   */
  void note(Event event, long position) {
    database.update(
        """
        INSERT INTO witnessed VALUES (?1, ?2, iif(?8, ?3, ''), ?4, ?5, iif(?8, ?6, NULL), ?7)
        ON CONFLICT DO UPDATE
        SET id = excluded.id, units = ?4, expires_ms = ?5, position = excluded.position, time_ms = ?7
        WHERE iif(?8, ?7 - time_ms >= ?9 AND expires_ms != ?5, time_ms - ?7 < ?9)
        """,
        event.account(),
        event.ref(),
        event.id(),
        event.units(),
        requireNonNull(event.expiresAt()).toEpochMilli(),
        position,
        event.time().toEpochMilli(),
        event.type() == Event.Type.WITNESSED,
        Lot.SAME_PURCHASE_MILLIS);
  }

  /**
   * The purchases that only witnesses have told of up to that position, as far as the archive lacks
   * purchased units. Each is dated as early as it can have been made, so that it pays for every
   * debit that it may have paid for, and changes no complete statement.
   *
   * @param position every site has been read to its end since the archive had that
   * @param unarchived by how much the cluster's purchased units exceed the archive's
   */
  List<Event> takeLost(String account, long position, long unarchived) {
    List<Event> candidates =
        database.list(
            """
            SELECT id, ref, units, expires_ms,
              (SELECT min(since_ms) FROM doubts WHERE account = ?1 AND until_ms IS NULL)
            FROM witnessed WHERE account = ?1 AND position <= ?2 ORDER BY position
            """,
            row ->
                new Event(
                    "",
                    0,
                    Instant.ofEpochMilli(row.getLong(5)),
                    Event.Type.PURCHASE,
                    account,
                    row.getString(1),
                    row.getString(2),
                    row.getLong(3),
                    0,
                    Instant.ofEpochMilli(row.getLong(4))),
            account,
            position);
    database.update(
        "UPDATE witnessed SET position = NULL WHERE account = ? AND position <= ?",
        account,
        position);
    long lacking = unarchived;
    List<Event> lost = new ArrayList<>();
    for (Event purchase : candidates) {
      if (purchase.units() <= lacking) {
        lacking -= purchase.units();
        lost.add(purchase);
      }
    }
    return lost;
  }
}
