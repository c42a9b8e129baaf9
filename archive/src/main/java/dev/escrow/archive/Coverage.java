package dev.escrow.archive;

import dev.escrow.api.FeedReply;
import java.util.List;
import java.util.Set;

/** How much of each site's feed an archive has, and what it lacks. */
record Coverage(Database database) {
  /**
   * @param seqMillis the time of the event with that number, or 0 if it was not archived
   */
  record Cursor(long seq, long seqMillis, long throughMillis, boolean isFenced) {}

  /** Names the sites that this archiver copies. A site that is fenced stays so. */
  void copyOnly(Set<String> sites) {
    database.update("UPDATE sites SET state = 'uncopied' WHERE state = 'copied'");
    for (String site : sites) {
      noteSite(site);
      database.update(
          "UPDATE sites SET state = 'copied' WHERE site = ? AND state = 'uncopied'", site);
    }
  }

  void noteSite(String site) {
    database.update("INSERT OR IGNORE INTO sites (site, state) VALUES (?, 'uncopied')", site);
  }

  /** Whatever the site did after it was last read is lost. */
  void noteFence(String site, long nowMillis) {
    noteSite(site);
    if (!cursorOf(site).isFenced) {
      noteGap(site, nowMillis);
      database.update("UPDATE sites SET state = 'fenced' WHERE site = ?", site);
    }
  }

  /** A retired site leaves no gap if its feed has been copied up to that number. */
  void noteRetired(String site, long finalSeq) {
    database.update(
        "UPDATE sites SET state = 'fenced' WHERE site = ? AND seq >= ?", site, finalSeq);
  }

  /** The site's events between its cursor and that time are lost. */
  void noteGap(String site, long untilMillis) {
    database.update(
        "INSERT INTO gaps VALUES (?, ?, ?)", site, cursorOf(site).throughMillis, untilMillis);
  }

  Cursor cursorOf(String site) {
    return database
        .list(
            "SELECT seq, seq_time_ms, through_ms, state = 'fenced' FROM sites WHERE site = ?",
            row -> new Cursor(row.getLong(1), row.getLong(2), row.getLong(3), row.getBoolean(4)),
            site)
        .getFirst();
  }

  void advance(String site, FeedReply.Events page) {
    database.update(
        "UPDATE sites SET seq = ?, through_ms = ? WHERE site = ?",
        page.next(),
        page.through().toEpochMilli(),
        site);
    if (!page.events().isEmpty()) {
      database.update(
          "UPDATE sites SET seq_time_ms = ? WHERE site = ?",
          page.events().getLast().time().toEpochMilli(),
          site);
    }
  }

  /** The time up to which every site that is being copied has been read. */
  long throughMillis() {
    return database.number("SELECT min(through_ms) FROM sites WHERE state = 'copied'");
  }

  /** Whether the archive has every site's events from the first time until before the second. */
  boolean isComplete(long sinceMillis, long untilMillis) {
    return database.number(
                "SELECT count(*) FROM sites WHERE state != 'fenced' AND through_ms < max(?, 1)",
                untilMillis)
            == 0
        && database.number(
                "SELECT count(*) FROM gaps WHERE until_ms >= ? AND since_ms < ?",
                sinceMillis,
                untilMillis)
            == 0;
  }

  /** Whether its balances are right up to the last event that it has from each site. */
  boolean addsUp() {
    return !leavesSitesOut() && !hasUnlistedGaps() && unreconciledAfter("", 1).isEmpty();
  }

  /** Whether some member is not being copied, or has never been read. */
  boolean leavesSitesOut() {
    return database.number(
            "SELECT count(*) FROM sites WHERE state = 'uncopied' OR state = 'copied' AND through_ms = 0")
        > 0;
  }

  long gaps() {
    return database.number("SELECT count(*) FROM gaps");
  }

  /** Whether there has been a gap since all accounts were last marked as unreconciled. */
  boolean hasUnlistedGaps() {
    return gaps() > database.number("SELECT listed_gaps FROM progress");
  }

  void noteListed(long gaps) {
    database.update("UPDATE progress SET listed_gaps = ?", gaps);
  }

  void markUnreconciled(String account) {
    database.update("INSERT OR IGNORE INTO unreconciled VALUES (?)", account);
  }

  /** Whether the account's events add up, as far as they have been read. */
  boolean isReconciled(String account) {
    return !leavesSitesOut()
        && !hasUnlistedGaps()
        && database.number("SELECT count(*) FROM unreconciled WHERE account = ?", account) == 0;
  }

  void markReconciled(String account) {
    database.update("DELETE FROM unreconciled WHERE account = ?", account);
  }

  List<String> unreconciledAfter(String account, int most) {
    return database.list(
        "SELECT account FROM unreconciled WHERE account > ? ORDER BY account LIMIT ?",
        row -> row.getString(1),
        account,
        most);
  }
}
