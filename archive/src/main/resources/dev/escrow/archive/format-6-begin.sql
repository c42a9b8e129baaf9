-- The step from format 5 to 6 is one transaction: this, then schema.sql, then format-6-end.sql.
-- This sets aside the tables whose form has changed, so that schema.sql makes them anew.

DROP VIEW lot_lives;
