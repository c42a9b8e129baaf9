package dev.escrow.archive;

import dev.escrow.api.Event;
import java.util.List;

/** Which accounts are frozen. Each site's last word is kept, so no clocks are compared. */
record Freezes(Database database) {
  void note(Event freeze) {
    database.update(
        "REPLACE INTO freezes VALUES (?, ?, ?)", freeze.account(), freeze.site(), freeze.units());
  }

  /** Takes up a site's word after lost events. An account that was never frozen needs no row. */
  void mend(String account, String site, boolean isFrozen) {
    database.update(
        "REPLACE INTO freezes SELECT ?1, ?2, ?3 WHERE ?3 OR EXISTS (SELECT 1 FROM freezes WHERE account = ?1)",
        account,
        site,
        isFrozen ? 1L : 0L);
  }

  /** A member's word replaces that of a former site, and must still do so once it has left too. */
  void beforeASiteGoes() {
    database.update(
        """
        DELETE FROM freezes AS former WHERE site IN (SELECT site FROM sites WHERE state = 'fenced')
        AND EXISTS (SELECT * FROM freezes CROSS JOIN sites USING (site) WHERE account = former.account AND state != 'fenced')
        """);
  }

  /** Those that any site has frozen. A fenced site's word counts only if there is no other. */
  List<String> accounts() {
    return database.list(
        """
        SELECT account FROM freezes CROSS JOIN sites USING (site) GROUP BY account
        HAVING coalesce(max(frozen) FILTER (WHERE state != 'fenced'), max(frozen))
        """,
        row -> row.getString(1));
  }
}
