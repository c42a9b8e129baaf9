-- This fills the new tables from those that format-6-begin.sql has set aside. It names only columns
-- that both forms have, since an archive of format 4 may have got such a table from schema.sql.

DELETE FROM lot_checkpoints;
