-- The step from format 5 to 6 is one transaction: this, then schema.sql, then format-6-end.sql.
-- This sets aside the tables whose form has changed, so that schema.sql makes them anew.

DROP VIEW lot_lives;
DROP INDEX lots_by_expiry;
DROP TABLE IF EXISTS postponements;

ALTER TABLE lots RENAME TO old_lots;
ALTER TABLE witnessed RENAME TO old_witnessed;
ALTER TABLE lows RENAME TO old_lows;
ALTER TABLE unheard RENAME TO old_unheard;

-- Format 4 has no such table.
CREATE TABLE IF NOT EXISTS written_off_lots (account, ref, expires_ms, units, as_of_ms, bought_ms);
