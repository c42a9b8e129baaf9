# Telling a restore from a loss of power

**How it showed.** Every data folder was restored from a backup. The alarm was the one for a loss of power, and after its advice 900 units were spent again.

No node can tell the two apart, since all of their memory has gone back together. Only the operator knows when the site last served. So the alarm shows the time of the newest entry, and `confirm-nodes` takes it back in `--newest-entry`.

| Option | Verdict (argued) |
|---|---|
| Files' modification times | A restore may reset them |
| Ask only if the data is older than some limit | A backup of a minute ago can already lack sales |
| A prompt, or `--yes` | It is answered without reading |
| Repeat the time | **Chosen.** Nodes check it too, so the HTTP order has no way round |

**A wrong first draft** showed the last entry that the ledger had applied. A frame records only the commits before it, so a restarted node has not applied its last entry. At a quiet site the time would have been before the last sale, and a loss of power would have looked like a restore. It now comes from the newest entry in the log. `RestoreIT` checks both cases.

The alarm counts the age up to the process's start, so that its text stays the same and is logged once.
An operator who confirms a restored site's time still lets units be spent twice.
