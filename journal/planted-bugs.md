# Would the simulator notice a bug?

**Problem.** Seeds that pass say little unless a wrong protocol would fail them. `testing/tools/planted-bugs` makes sixteen one-line edits, each alone,
and runs seeds until one fails. Each edit is compiled with `javac` into a folder that leads the class path. Switches in the shipped code
and a Maven build for each bug were not tried. `BugsTest` fails the build when an edit no longer applies.

**What the first runs showed.** Nine bugs fell within 16 seeds, as the simulator was. The other seven needed more, and most of them a stronger simulator.

| Bug | At first | Why | What was added |
|---|---|---|---|
| `past-deadline` | Not caught in 36 seeds | A client sees it only if the straggler is charged after a refusal | `DeadlinesKept` reads the time in each entry |
| `ack-before-sync`, `half-is-enough` | Not caught in 19 and 30 | It takes a crash within a millisecond; and with equal disks all nodes sync together | `SyncedByMajority` searches the disks; some disks are slower |
| `no-voting-rule` | No symptom of its own in 172 | The forgetful node needs a stale candidate to vote for | A minority lags, and returns as the leader loses its disk |
| `no-ceiling` | Survived 300 | Both lanes share packets, so only a backlog lets balances overtake IDs | Hedged IDs; `Stragglers` loses the packets that carry one record |
| `no-catching-up` | Survived 60 | The contract excuses that moment, and the first packet after a heal brings the purchases anyway | `RefusalsFounded`; stragglers from a cut; a load bought at one site and spent at another |
| `image-lacks-pledges` | Caught at seed 87 | Only rare | Nothing |

**Wrong guesses.**
- *A seed that fails with the bug and passes without has caught it.* Two different bugs were "caught" by the same seed's `wrong_refusal`, which neither
  explains: an edit changes the course of a run. Each bug now names its symptom.
- *Losing one packet after a duplicate is enough.* In 100 seeds the two rules for `insufficient` then differed in only 4, and no check saw it.

**A real bug.** The new scenarios found `cut_off` while connected. A link stalled, a way round appeared and then stalled too, and the site was
declared cut at once, on the age of the first stall. A new route now restarts that clock (`Reachability`).

**Limits.** The seed that catches a bug changes with every commit. `SyncedByMajority` samples entries, and `DeadlinesKept` is off when clocks are wrong.
