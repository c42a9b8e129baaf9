package dev.escrow.archive;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where each account's {@link LotReplay} has got to, so that it goes on from there.
 *
 * <p>A checkpoint only saves work: the lots come out the same without it. So it is dropped as soon
 * as an event arrives that a replay would have needed earlier. The {@link LotSweeper} moves every
 * checkpoint on past its account's events, so none has any between its own time and {@link
 * #sweptMillis}.
 */
record LotCheckpoints(Database database) {
  /**
   * @param drops how often the account's checkpoint has been dropped
   */
  record Saved(long drops, @Nullable ReplayCheckpoint checkpoint) {}

  long sweptMillis() {
    return database.number("SELECT swept_ms FROM sweep");
  }

  /** No checkpoint may be made for a later time than this has been told, and has committed. */
  void beginSweep(long untilMillis) {
    database.update("UPDATE sweep SET horizon_ms = ?1 WHERE horizon_ms < ?1", untilMillis);
  }

  void endSweep(long untilMillis) {
    database.update("UPDATE sweep SET swept_ms = ?1 WHERE swept_ms < ?1", untilMillis);
  }

  /** Lost debits have no times, so they count from the start of a replay. */
  void follow(Batch batch) {
    if (batch.columns().firstMillis() < database.number("SELECT horizon_ms FROM sweep")) {
      batch.accounts().forEach(this::drop);
    }
    for (Batch.Notable notable : batch.notables()) {
      if (LotReplay.lostBy(notable.event()) > 0) {
        drop(notable.event().account());
      }
    }
  }

  /** It must be called before the account's last lot goes. */
  void drop(String account) {
    database.update(
        """
        INSERT INTO lot_checkpoints SELECT ?1, 1, NULL WHERE EXISTS (SELECT 1 FROM lots WHERE account = ?1)
        ON CONFLICT DO UPDATE SET drops = drops + 1, state = NULL
        """,
        account);
  }

  Saved of(String account) {
    List<Saved> rows =
        database.list(
            "SELECT drops, state FROM lot_checkpoints WHERE account = ?",
            row -> {
              byte[] state = row.getBytes(2);
              return new Saved(
                  row.getLong(1), state == null ? null : ReplayCheckpoint.decode(state));
            },
            account);
    return rows.isEmpty() ? new Saved(0, null) : rows.getFirst();
  }

  /** Does nothing if the account's checkpoint has been dropped since the replay began. */
  void save(String account, Saved saved) {
    ReplayCheckpoint checkpoint = saved.checkpoint;
    database.update(
        """
        INSERT INTO lot_checkpoints VALUES (?1, ?2, nullif(?3, x''))
        ON CONFLICT DO UPDATE SET state = excluded.state WHERE drops = ?2
        """,
        account,
        saved.drops,
        checkpoint == null ? new byte[0] : checkpoint.encode());
  }
}
