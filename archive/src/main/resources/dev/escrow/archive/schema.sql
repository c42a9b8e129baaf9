-- Times are milliseconds since 1970. The tables are STRICT, so an ID such as 007 stays text.
-- The events are in Parquet files. A migration runs this on an older archive, which has some tables.

CREATE TABLE IF NOT EXISTS catalogue (
  last_position INTEGER NOT NULL, -- That of the newest event.
  last_run INTEGER NOT NULL
) STRICT;

INSERT INTO catalogue SELECT 0, 0 WHERE NOT EXISTS (SELECT * FROM catalogue);

CREATE TABLE IF NOT EXISTS runs (
  run INTEGER PRIMARY KEY, -- Some of one day's events, sorted by account and time.
  day INTEGER NOT NULL, -- Since 1970, by UTC.
  events INTEGER NOT NULL,
  last_position INTEGER NOT NULL,
  totals_path TEXT, -- NULL until its day is over and has been merged.
  totals_checksum INTEGER
) STRICT;

CREATE TABLE IF NOT EXISTS files (
  run INTEGER NOT NULL,
  last_account TEXT NOT NULL,
  path TEXT NOT NULL,
  checksum INTEGER NOT NULL, -- CRC-32C
  first_account TEXT NOT NULL,
  first_ms INTEGER NOT NULL,
  last_ms INTEGER NOT NULL,
  PRIMARY KEY (run, last_account, path)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS run_feeds (
  run INTEGER NOT NULL,
  site TEXT NOT NULL,
  first_seq INTEGER NOT NULL,
  last_seq INTEGER NOT NULL,
  PRIMARY KEY (run, site)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS replaced (
  path TEXT PRIMARY KEY -- A merge has replaced this file, but somebody may still be reading it.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS pruned (
  run INTEGER PRIMARY KEY, -- Its events are deleted. It keeps its row in runs, and its totals.
  day INTEGER NOT NULL
) STRICT;

CREATE INDEX IF NOT EXISTS pruned_by_day ON pruned (day);

CREATE TABLE IF NOT EXISTS withdrawals (
  ref TEXT PRIMARY KEY -- A duplicate with this reference undoes no redemption.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS migrated (
  one INTEGER PRIMARY KEY CHECK (one = 1) -- The row is written once a feed has shown an opening balance.
) STRICT;

CREATE TABLE IF NOT EXISTS lot_checkpoints (
  account TEXT PRIMARY KEY,
  drops INTEGER NOT NULL, -- How often its state has been set to NULL.
  state BLOB -- What its events have left of its lots so far.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS sweep (
  swept_ms INTEGER NOT NULL, -- Every checkpoint has had its account's events before this time.
  horizon_ms INTEGER NOT NULL -- None has had any from this time on.
) STRICT;

INSERT INTO sweep SELECT 0, 0 WHERE NOT EXISTS (SELECT * FROM sweep);

CREATE TABLE IF NOT EXISTS totals (
  account TEXT PRIMARY KEY,
  remaining INTEGER NOT NULL, -- As of progress.totalled_position.
  purchased INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS progress (
  totalled_position INTEGER NOT NULL,
  delivered_alerts INTEGER NOT NULL,
  listed_gaps INTEGER NOT NULL -- For so many gaps, every account has been listed as unreconciled.
) STRICT;

INSERT INTO progress SELECT 0, 0, 0 WHERE NOT EXISTS (SELECT * FROM progress);

-- In a divided cluster, this table, gaps, stamps, rewinds and rounds are about feeds. That of a site's
-- first part has the site's name, and the others have names like iad/1.
CREATE TABLE IF NOT EXISTS sites (
  site TEXT PRIMARY KEY,
  state TEXT NOT NULL CHECK (state IN ('copied', 'uncopied', 'fenced')),
  seq INTEGER NOT NULL DEFAULT 0, -- How far its feed has been read.
  seq_time_ms INTEGER, -- The time of that event, if it was archived.
  through_ms INTEGER NOT NULL DEFAULT 0
) STRICT;

CREATE TABLE IF NOT EXISTS gaps (
  site TEXT NOT NULL, -- Some of its events from this time may be missing.
  since_ms INTEGER NOT NULL,
  until_ms INTEGER NOT NULL
) STRICT;

CREATE TABLE IF NOT EXISTS last_cut (
  one INTEGER PRIMARY KEY CHECK (one = 1),
  since_ms INTEGER NOT NULL, -- In this time some sites were seen to be cut off from others.
  until_ms INTEGER NOT NULL
) STRICT;

CREATE TABLE IF NOT EXISTS unreconciled (
  account TEXT PRIMARY KEY -- It may need an adjustment.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS lots (
  account TEXT NOT NULL, -- A lot is a purchase that has yet to be expired.
  ref TEXT NOT NULL,
  expires_ms INTEGER NOT NULL,
  units INTEGER NOT NULL, -- What was left of it at as_of_ms.
  as_of_ms INTEGER, -- NULL until debits have been taken off.
  bought_ms INTEGER NOT NULL,
  due_ms INTEGER NOT NULL, -- Its expiry, or later if it waits for holds or for a credit.
  lost INTEGER NOT NULL, -- So many of its units are gone unless a write-off is credited.
  PRIMARY KEY (account, ref, bought_ms)
) STRICT, WITHOUT ROWID;

CREATE INDEX IF NOT EXISTS lots_by_expiry ON lots (due_ms);

CREATE TABLE IF NOT EXISTS clock_errors (
  since_ms INTEGER NOT NULL,
  until_ms INTEGER NOT NULL,
  most_ms INTEGER NOT NULL, -- Events of that time may be dated out of order by this much.
  PRIMARY KEY (since_ms, most_ms)
) STRICT, WITHOUT ROWID;

-- The debits from first_ms until before last_ms use a lot up.
CREATE VIEW IF NOT EXISTS lot_lives AS
SELECT *,
  bought_ms - (SELECT coalesce(max(most_ms), 0) FROM clock_errors WHERE bought_ms BETWEEN since_ms AND until_ms) AS first_ms,
  expires_ms + (SELECT coalesce(max(most_ms), 0) FROM clock_errors WHERE expires_ms BETWEEN since_ms AND until_ms) AS last_ms
FROM lots;

CREATE TABLE IF NOT EXISTS thresholds (
  account TEXT PRIMARY KEY,
  threshold INTEGER NOT NULL,
  set_ms INTEGER NOT NULL,
  remaining INTEGER NOT NULL,
  alerted INTEGER NOT NULL, -- 1 from an alert until the account has recovered.
  newly_low INTEGER AS (max(remaining, 0) < threshold AND NOT alerted)
) STRICT, WITHOUT ROWID;

CREATE INDEX IF NOT EXISTS thresholds_newly_low ON thresholds (newly_low) WHERE newly_low = 1;

CREATE TABLE IF NOT EXISTS alerts (
  seq INTEGER PRIMARY KEY,
  time_ms INTEGER NOT NULL,
  account TEXT NOT NULL,
  threshold INTEGER NOT NULL,
  remaining INTEGER NOT NULL,
  complete INTEGER NOT NULL
) STRICT;

CREATE TABLE IF NOT EXISTS least_alerts (
  seq INTEGER PRIMARY KEY -- A copy of the archive began to number its alerts from here.
) STRICT;

CREATE TABLE IF NOT EXISTS cluster (
  id TEXT NOT NULL -- Its one row is written once a node of the archive's cluster has told its ID.
) STRICT;

CREATE TABLE IF NOT EXISTS parts (
  parts INTEGER NOT NULL -- Its one row is written if the cluster's accounts are divided.
) STRICT;

CREATE TABLE IF NOT EXISTS stamps (
  site TEXT PRIMARY KEY,
  stamp INTEGER NOT NULL -- Its feed's. A cluster that is founded anew has others.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS rewinds (
  site TEXT NOT NULL, -- It was started from a shorter log.
  seq INTEGER NOT NULL, -- It has used the numbers after this one again.
  through_ms INTEGER NOT NULL -- It had been read up to this time. No new event is dated earlier.
) STRICT;

CREATE TABLE IF NOT EXISTS lost_times (
  site TEXT NOT NULL, -- Its feed has told of a start from a shorter log, which has a row in gaps.
  since_ms INTEGER NOT NULL,
  PRIMARY KEY (site, since_ms)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS rewound (
  site TEXT NOT NULL, -- An archived event that its site has lost, and may show again.
  seq INTEGER NOT NULL,
  type TEXT NOT NULL,
  account TEXT NOT NULL,
  ref TEXT NOT NULL,
  units INTEGER NOT NULL,
  PRIMARY KEY (site, seq, type, account, ref, units)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS rounds (
  site TEXT PRIMARY KEY,
  round INTEGER NOT NULL, -- How many acknowledgements it has taken.
  nonce INTEGER NOT NULL -- Drawn for the next one, so that a clone's differs.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS freezes (
  account TEXT NOT NULL,
  site TEXT NOT NULL,
  frozen INTEGER NOT NULL, -- By that site's last event of the type freeze.
  PRIMARY KEY (account, site)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS undated (
  account TEXT PRIMARY KEY,
  units INTEGER NOT NULL -- It got these by lost events, which may have had expiry times.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS site_sums (
  account TEXT NOT NULL,
  site TEXT NOT NULL,
  written_off INTEGER NOT NULL, -- By that site's events.
  refunded INTEGER NOT NULL,
  PRIMARY KEY (account, site)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS loss_totals (
  account TEXT NOT NULL,
  site TEXT NOT NULL, -- These are the totals of its last write_off event.
  written_off INTEGER NOT NULL,
  refunded INTEGER NOT NULL,
  fenced_sites INTEGER NOT NULL,
  PRIMARY KEY (account, site)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS unheard (
  account TEXT PRIMARY KEY,
  units INTEGER, -- Lost sites' spending that only the archive has, if that is known.
  missed INTEGER NOT NULL, -- Since the first fence, the debits that only the cluster has.
  written_off INTEGER NOT NULL -- Its write-offs when it was last compared with the cluster.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS heard (
  account TEXT NOT NULL, -- Rows are written only once several sites have gaps.
  site TEXT NOT NULL, -- It is lost, and its feed has no earlier gap.
  spent INTEGER NOT NULL, -- What the cluster counts of its spending.
  PRIMARY KEY (account, site)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS openings (
  account TEXT PRIMARY KEY -- Its totals.purchased may lack what it spent before a migration.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS openings_listed (
  one INTEGER PRIMARY KEY CHECK (one = 1) -- The row is written once every site's accounts have been.
) STRICT;

CREATE TABLE IF NOT EXISTS lot_losses (
  account TEXT PRIMARY KEY,
  uncredited INTEGER NOT NULL, -- What has not come back of its write-offs.
  heard INTEGER NOT NULL, -- How much of unheard that and its lots allow for.
  as_of_ms INTEGER NOT NULL, -- Those two are by the events before this time.
  unheard INTEGER NOT NULL -- So much of its adjustments stands for spending that was written off too.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS witnessed (
  account TEXT NOT NULL, -- A purchase that expires, as its first witness told of it.
  ref TEXT NOT NULL,
  id TEXT NOT NULL,
  units INTEGER NOT NULL,
  expires_ms INTEGER NOT NULL,
  position INTEGER, -- The archive's last at that time. NULL once the purchase needs no restoring.
  time_ms INTEGER NOT NULL, -- That of the event.
  PRIMARY KEY (account, ref)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS lows (
  account TEXT PRIMARY KEY,
  as_of_ms INTEGER NOT NULL, -- Its last alert told of no event after this time,
  position INTEGER NOT NULL -- and of all up to this position.
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS rises (
  position INTEGER PRIMARY KEY, -- An event by which an account may have recovered since its alert.
  account TEXT NOT NULL,
  time_ms INTEGER NOT NULL
) STRICT;

CREATE TABLE IF NOT EXISTS doubts (
  account TEXT NOT NULL, -- For this time, lost events may make its balance wrong.
  since_ms INTEGER NOT NULL,
  until_ms INTEGER, -- NULL until the account has been reconciled.
  PRIMARY KEY (account, since_ms)
) STRICT, WITHOUT ROWID;

CREATE VIEW IF NOT EXISTS balances AS SELECT account, remaining, purchased FROM totals;
