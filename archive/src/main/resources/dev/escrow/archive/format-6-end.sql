-- This fills the new tables from those that format-6-begin.sql has set aside. It names only columns
-- that both forms have, since an archive of format 4 may have got such a table from schema.sql.

DELETE FROM lot_checkpoints;

-- Format 5 moved written-off units out of their lots.
INSERT INTO lots SELECT account, ref, expires_ms, units, as_of_ms, bought_ms, expires_ms, 0 FROM old_lots;

INSERT INTO lots
SELECT account, ref, expires_ms, units, as_of_ms, bought_ms, expires_ms, units FROM written_off_lots WHERE true
ON CONFLICT DO UPDATE SET units = units + excluded.units, lost = excluded.lost;

-- It kept no sum of credits, so every write-off counts as uncredited. An expiry may then take too
-- little, but never too much.
INSERT INTO lot_losses
SELECT account,
  max(sum(units), (SELECT coalesce(sum(written_off), 0) FROM site_sums WHERE account = own.account)),
  0, max(as_of_ms), 0
FROM written_off_lots AS own GROUP BY account;

-- Unheard spending bears on the lots only if its adjustment has yet to be replayed.
INSERT INTO lot_losses
SELECT account, 0, 0, 0, units FROM old_unheard AS own
WHERE units > 0 AND (SELECT max(until_ms) FROM doubts WHERE account = own.account)
  >= (SELECT min(coalesce(as_of_ms, bought_ms)) FROM lots WHERE account = own.account)
ON CONFLICT DO UPDATE SET unheard = excluded.unheard;

-- An account that awaits a comparison may have got all its write-offs since the last.
INSERT INTO unheard
SELECT account, max(units, 0), coalesce(max(-units, 0), 0),
  (SELECT coalesce(sum(written_off), 0) FROM site_sums WHERE account = own.account)
    * (account NOT IN unreconciled)
FROM old_unheard AS own;

-- Without its lot, a purchase is taken to be as late as it can be, so that none is restored twice.
INSERT INTO witnessed
SELECT account, ref, own.id, own.units, coalesce(lot.expires_ms, own.expires_ms), position,
  coalesce(lot.bought_ms, (SELECT coalesce(max(through_ms), 0) FROM sites))
FROM old_witnessed AS own LEFT JOIN old_lots AS lot USING (account, ref);

-- An old alert is taken to have told of every event before the first rise that awaits judgement.
INSERT INTO lows
SELECT account, max(as_of_ms, (SELECT coalesce(max(seq_time_ms), 0) FROM sites)),
  coalesce((SELECT min(position) - 1 FROM rises), (SELECT last_position FROM catalogue))
FROM old_lows;

-- Of the former sites' words on a freeze, that of the last to be read stands.
DELETE FROM freezes AS former WHERE EXISTS (
  SELECT * FROM sites AS own, freezes AS word, sites AS other
  WHERE own.site = former.site AND word.account = former.account AND other.site = word.site
  AND own.state = 'fenced' AND other.state = 'fenced' AND other.through_ms > own.through_ms);

DROP TABLE old_lows;
DROP TABLE old_lots;
DROP TABLE written_off_lots;
DROP TABLE old_unheard;
DROP TABLE old_witnessed;
