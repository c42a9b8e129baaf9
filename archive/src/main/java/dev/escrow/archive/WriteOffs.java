package dev.escrow.archive;

import dev.escrow.api.Event;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What an archive knows of each account's losses with fenced sites. */
record WriteOffs(Database database) {
  /** Adds a new event to its site's sums. */
  void tally(Event event) {
    long writtenOff = event.type() == Event.Type.WRITE_OFF ? event.units() : 0;
    long refunded = (event.type() == Event.Type.REFUND ? event.units() : 0) - event.refunded();
    if (writtenOff != 0 || refunded != 0) {
      database.update(
          """
          INSERT INTO site_sums VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
          SET written_off = written_off + ?3, refunded = refunded + ?4
          """,
          event.account(),
          event.site(),
          writtenOff,
          refunded);
    }
  }

  void noteTotals(Event writeOff) {
    Event.Totals totals = writeOff.totals();
    if (totals != null) {
      database.update(
          "REPLACE INTO loss_totals VALUES (?, ?, ?, ?, ?)",
          writeOff.account(),
          writeOff.site(),
          totals.writtenOff(),
          totals.refunded(),
          totals.fencedSites());
    }
  }

  /**
   * The events that bring the account's write-offs, and its fenced sites' refunds, to the totals
   * that its steward has stated since the last fence, if it has stated any.
   *
   * @param lacking by how much the cluster's purchased units exceed the archive's. A refund that
   *     those include is not booked again, since an adjustment or a survivor's event of an earlier
   *     version stands for it
   */
  Optional<List<Event>> correctionsOf(String account, String steward, long lacking, Instant time) {
    List<String> fenced =
        new Coverage(database).fencedSites(new Identity(database).partOf(account));
    long refunded =
        Stream.concat(Stream.of(""), fenced.stream())
            .mapToLong(
                site ->
                    database.number(
                        "SELECT refunded FROM site_sums WHERE account = ? AND site = ?",
                        account,
                        site))
            .sum();
    return database
        .list(
            """
            SELECT written_off, min(refunded - ?4, max(0, ?3))
            FROM loss_totals WHERE account = ?1 AND site = ?2 AND fenced_sites = ?5
            """,
            row ->
                Stream.of(
                    new Event("", 0, time, Event.Type.REFUND, account, "", "", row.getLong(2), 0),
                    new Event(
                        "",
                        0,
                        time,
                        Event.Type.WRITE_OFF,
                        account,
                        "",
                        "",
                        row.getLong(1) - writtenOff(account),
                        0)),
            account,
            steward,
            lacking,
            refunded,
            fenced.size())
        .stream()
        .findAny()
        .map(events -> events.filter(event -> event.units() != 0).toList());
  }

  long writtenOff(String account) {
    return database.number("SELECT sum(written_off) FROM site_sums WHERE account = ?", account);
  }

  /**
   * Notes a comparison with the cluster. Before any fence that says nothing of a write-off.
   *
   * @return by how much the unheard spending has risen
   */
  long noteComparison(String account, Unheard.Comparison comparison) {
    Unheard before = unheardOf(account);
    Unheard after = before.after(comparison, writtenOff(account));
    if (database.number("SELECT EXISTS (SELECT * FROM sites WHERE state = 'fenced')") == 0) {
      return 0;
    }
    database.update(
        """
        INSERT INTO unheard VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
        SET units = iif(units IS NULL, NULL, ?2), missed = ?3, written_off = ?4
        """,
        account,
        after.units(),
        after.missed(),
        after.writtenOff());
    return after.units() - before.units();
  }

  /** Leaves the account with no such figure for good, if it has one. */
  void forgetUnheard(String account) {
    database.update("UPDATE unheard SET units = NULL WHERE account = ?", account);
  }

  /** Whether a comparison with the cluster since a fence has given the account that figure. */
  boolean hasCompared(String account) {
    return database.number("SELECT count(units) FROM unheard WHERE account = ?", account) > 0;
  }

  Unheard unheardOf(String account) {
    return database
        .list(
            "SELECT units, missed, written_off FROM unheard WHERE account = ?",
            row -> new Unheard(row.getLong(1), row.getLong(2), row.getLong(3)),
            account)
        .stream()
        .findAny()
        .orElse(new Unheard(0, 0, 0));
  }
}
