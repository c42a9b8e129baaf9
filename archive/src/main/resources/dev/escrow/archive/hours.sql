-- The hours in which each account has events. It leads to the account's rows in `minutes`, and as
-- there, only its newest part changes. A reader of an archive that lacks it makes a temporary one.

CREATE TABLE hours (
  hour INTEGER NOT NULL, -- minute / 60
  account TEXT NOT NULL,
  PRIMARY KEY (hour, account)
) STRICT, WITHOUT ROWID;

INSERT OR IGNORE INTO hours SELECT minute / 60, account FROM minutes;
