# A newcomer that started early stopped its site, and the alarm advised emptying every node

**How it showed.** A new node started before its cluster file had reached the others. Every member suspended itself, and stayed suspended after the file arrived. Each one's alarm suggested emptying its data folder.

**Cause.** A blank log takes every listed node for a member, and the node reported those as having joined. The guard against that compared the log's index with 0, but a blank log's is 1.

**Fix.** A node reports nothing while its log is blank (`Progress.isBlank`). Every alarm, fatal message and alert was then read as if all of a site's nodes showed it at once:

| Advice | Now |
|---|---|
| Unknown nodes: empty the data folder if it was restored | Keep the data. A restored node stays off until its site serves without it |
| State differs, or `owner.json` is lost: start on an empty folder | Only while the rest of the site serves |
| IDs outgrow the memory: shorten `retention_s` | Only add memory, since a shorter period drops IDs that callers may still retry |
| `retention_s` differs: give all nodes the same figure | The figure that you mean, with a warning of what a shorter one does |
| A disk is filling: replace the node | One node at a time, while the others are ready |

**Tests.** Both cases of `FileOnItsWayIT` failed before the fix. `StaleFileCheckTest` pins the first alarm's advice.

**Cost.** None.

**Rerun.** `FileOnItsWayIT`, on real processes, passes.
