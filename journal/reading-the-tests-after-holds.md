# A second reading of the tests that changed with holds, slices and the new checkpoints

Status: current.

A fault test may be replaced only by one that is as strict. A tester who wrote none of these changes read every altered line of the tests and of `testing/` from `1e9a3c5b` to `6c226188`, leaving out renames, moves and new tests.
**Three checks had been loosened more than they needed, and all three are mended. One test of speed is weaker, and the black-box check of holds has two gaps.** No test was disabled, and no test that passed is now expected to fail.

## Loosened

| Test or check | The change | Verdict |
|---|---|---|
| The oracle's "the write-off is too large" | It was skipped as soon as any index was full, and not only after one had dropped records | **Mended.** All 2,000 games passed without that exemption |
| `IndexGameTest` | The final drain got 1,000 rounds instead of 30, in every game | **Mended.** Only games with small disks get them |
| The oracle's refusals | A hold that closed during a call counted against it, which allowed [a wrong refusal](checking-holds-and-slices.md#a-refusal-that-counted-a-released-hold) | **Mended** with the bug. The oracle now wants one true instant, unless the call met a partition or a fence |
| `PacingTest` | Its calls became reads, since a redemption in a sliced site waits for a lookup | **Weaker.** The test of entries sends redemptions again. But a follower's redemption may now take 13.5 ms longer than a read at the leader, where it had 4.5 ms over a redemption there. It is the price of slices, and no fault test |

## As strict, with a narrower reach

| Test or check | The change | Why it stands |
|---|---|---|
| The oracle's games | A third of them limit the indexes' room, and a crash loses a disk one time in four, not three. So each seed plays another game | There are as many, and they must still cover every listed event. The check of large write-offs applies to 888 of 2,275 lost sites; 663 had nothing written off, and 724 were in games that dropped records |
| The oracle's write-offs | One of nothing is never too large | That cannot hide a loss |
| The oracle's grants | A retry's yes keeps a bound ask's promise | It must be a fresh yes for the same ID and units, in the same entry |
| `FaultyIndexes` | Evicted and shed records are excused, like those of a lost disk | A missed duplicate still fails the final books. But the oracle misses one planted bug of evictions, which now has a test of its own |
| `EnoughRights`, `RefusalsFounded` | Both leave out an account once it has a hold | No older workload has holds. But **nothing in the simulator now finds a `cut_off` with enough local rights on such an account** |
| The checker's `RepeatedRetries` | It keeps only the ends of a run of fruitless retries | Each is judged before it is dropped, and fewer attempts can only explain fewer charges |
| The store's check for leaked files | It takes one more checkpoint, and allows its one snapshot | A chain of snapshots is now a working file. Any other file fails |
| `TightDisksTest`, two cases | They expected 429 from a full site, and now expect a yes or an alarm | The 429 was the bug. One no longer adds space before it wants a yes, which is stricter |

## As strict, or stricter

- **`SimulationTest`** runs 300 seeds on any machine. It ran 25 for each core, and 300 at most. Its seeds with operations no longer let seed 164 be late.
- **`MembersIT`** grows a site to 20 nodes on any machine, where a small one had as few as 6.
- **Tests that were expected to fail** and now must pass have the same bodies. They are in `FullDisksTest`, `TightDisksTest`, `LedgerTest` and `BarrierDelaysTest`, and one moved to `SurvivorsKnowledgeTest`.
- **The oracle** counts a survivor's replay as a copy, and so demands more after a fence.
- **The simulated loop** runs a timer that is due at once after the packets that have arrived. That changes nothing on the instant machines of the fault tests.
- **`LargeSitesGameTest`** plays its old games, and the same on machines of uneven speed. `RandomHistoryTest` and `Sites.reload` also restore from chains of snapshots.
- **The planted bugs** that quote changed text plant the same faults.
- **`BatchCodecTest`, `TableTest`, `RolesTest`** and the pinned checksums follow changes that were meant.

## The black-box check

The same tester changed `testing/blackbox`, so another reader judged the first three of these changes, as told below. The older judges' rules are untouched.

- `--reuse` also retries old IDs, and `--lab` leaves out its last cut if there is only one site.
- The new judge of holds at first wanted every close to be local. It now lets a close wait for the steward, as the contract does since the cure of the wrong refusal.
- Its audit accepts `unavailable` for the lookup of an ID whose hold is open, which the contract now demands. The books must still be exact.
- The author of holds changed `spot paused_node_captures_after_a_404` to accept that answer too. A 404 that is followed by a charge still fails it.
  The same author had the audit skip some of those lookups. That was replaced by the rule above, which still makes them.

That reader ran nothing, and changed no check.

- **The first change is as strict.** It adds a story, and one site has no link to cut. A seed of `--reuse` now draws other stories.
- **The second is looser than the contract.** No capture or release that closes a hold is judged as local any more, though the contract lets it wait only once its account has run short. So another site's fault can excuse a late close on any account.
- **The third is right, but checks only half of the rule.** The audit still accepts a 404 for an ID whose hold is open, which the contract forbids. So do both spots, unless a charge follows.

The same reader read two cures.

- **The steward's own figure (`d70dd0c1`) is sound.** It is the answering site's local balance at the end of an entry, in that site's own place. A fence or a join starts each open read again. The other sites' figures are still from other moments.
- **No close waits for ever (`6004239f`).** The steward replies to every such report, and its cut or fence ends the wait. A capture of a whole hold sends no rights, so its report can wait for a heartbeat of 40 ms.
- **A refusal may still count a closed hold in two narrow cases,** which are among the known issues. A lookup, a replayed redemption or a local balance can show a close that is unheard. And a site that has passed a barrier stops waiting if it then loses the steward.
