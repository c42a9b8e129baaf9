-- Tables that release 1.0 lacks. An archiver adds them to any archive that it opens, and that
-- release can still use the file. Nothing that only reads an archive may rely on them.

CREATE TABLE IF NOT EXISTS cluster (
  id TEXT NOT NULL -- Its one row is written once a node of the archive's cluster has told its ID.
) STRICT;
