# The independent check

`check/` was written from the documents alone, by someone who had written none of the service and read its code only after the
first run. [`check/PROMISES.md`](../check/PROMISES.md) lists the promises and how each is tested. Every run was on real processes on one busy
machine (load average 30 to 160 on 32 cores), at about a thousand calls a second.

| Shape | Seed | Seconds | Calls in the last run | Wrong answers: first run | second | last, at `c006c3f` | Late in the last |
|---|---|---|---|---|---|---|---|
| 3 sites of 3 | 1 | 170 | 172,213 | 1 ×8, 5 ×8, 6 ×1 | 5 ×8, 6 ×1 | 5 ×11 | 530 |
| 3 sites of 4 | 2 | 170 | 187,175 | 1 ×14, 2 ×1, 5 ×7 | 5 ×9 | 5 ×4 | 1,176 |
| 6 sites of 3 | 3 | 130 | 134,629 | 3 ×1, 5 ×4 | 4 ×1, 5 ×9 | 5 ×8 | 804 |

"1 ×8" is finding 1, eight times. A seed fixes the draws, not the timing, so only the scripted tests below show a mending. In all nine runs nothing was
overspent, no unit was lost or charged twice, no yes came without a majority, and no `cut_off` came while connected.

## Mended
Each has a test in `LedgerTest` or `ServerTest`. The first, second and fourth were seen to fail before the change.

1. **A complete balance left out earlier yeses.** A site is polled, then charges a duplicate own ID. Its units return to the pool while
   still in that site's column, and `redeemed` is derived from the sum. The read is now capped by the ceiling.
2. **A retry of a charged ID was told `insufficient` while connected.** A minted purchase at fra paid for an own ID there at once, and the
   retry at the steward arrived before the news of the purchase. Such an ID now asks the steward, behind that news.
3. **One changed byte in `owner.json` stopped a node for good**, with a message about another secret. The label is now kept twice.
4. **A yes named a site that then refused the ID.** Two sites asked for one own ID, and the shared grant named the first, which a cut made
   withdraw. Each now says yes in its own name.

## Mended later
Each is retold in virtual time in `FoundByTheCheckTest`, and was seen to fail there before the change.

5. **`replayed: true` on an ID's only attempt**, when a leader changed while it was parked or committing. See [sending an attempt twice](sending-twice.md).
6. **`insufficient` with the whole balance left**, when a cut made the winner of a race withdraw. The loser now waits until the winner [can no longer withdraw](racers.md).
7. **A site that lost its majority stalled callers at the others for up to 2 s.** A leader without a majority now says that it hears nobody, and only
   a majority's spokesmen put off a cut.
8. **A forwarded call could hang for 2 s after a heal.** Such calls are now sent again.
9. **A rolling restart failed forwarded calls over HTTP.** They now go on to the new leader, at either end.
10. **A cut-off site that changed leader** said `unavailable` up to 2.7 s into the cut. A new leader that hears no site at all now gives up after 550 ms,
    or four round trips to the nearest if that is longer. One that hears some still gives the rest a fresh grace, since a false `cut_off` is worse.

One run since (3 sites of 4, 80 s of killed and paused leaders, `pause_half` and rolling restarts, 31,098 calls) had no wrong answer and 10 late ones.
Those shown were true retries that met a handover, and were told `unavailable`.

At `83493e5`, after the last fix, `check/run` (3 sites of 3, 73 faults, 181,299 calls, on a busy machine) had no wrong answer and 53 late ones.

## On separate machines
The check also recorded beside [`wipe` on 26 one-core machines](one-core.md). Two runs had no wrong answer, and some late ones. **In the last two, where the site stayed
overloaded, it reported `lost` 27 and 18 times.** Two of the 45 were traced. In both, a purchase got its first yes, with `replayed: false`, only after the closing read
that was blamed for leaving it out, so the check was at fault. The other 43 were not traced, and the check is unchanged. `bench`'s own audit found nothing lost.

## Late answers
Reads also say `complete: false` for about a second after one link is cut, as [the note on cuts](cut-or-hiccup.md) expects. Most other late answers were near
misses: of 1,887 slow answers in partitions in the last runs, 1,664 took under 300 ms. The node then gave up at 170 ms, now at 150, and the recorders themselves stalled for up to 616 ms,
so timing needs a quiet machine.

## Corrections to the check itself
- The audit read local and global balances at once, and the global read set rights moving: 3 false `unsettled` in the first run. Local reads now go first.
- Finding 5 was first counted under `charged_twice`. It has its own name, and still fails.
- A request with bad units that timed out crashed the verdict.

A second reader found `4dfde80` and `9e2a718` as strict as the contract, and `c006c3f` stricter than before. Two others, `4f6f57d` and `513f486`,
excused more lateness than the contract does, and were reverted. The counts of late answers above were taken with them.

## Review of `workload`'s checks
**The changed reference counter (`05ed94c`) left the test as strict.** The failure came before the commit, so history cannot show that the check stayed. But the first
reference, run against today's check, fails with exactly the 1,356 wrong refusals of [the journal](reading-the-checks.md), and is now a planted bug. The new reference
never says yes at a cut-off site, so it shows less about false alarms; the simulator covers that.

**Excuses that are looser than the contract:**

| Excuse | The contract | The check |
|---|---|---|
| `race_cut_short` | `unavailable` when the site that must decide is out of reach | Takes a racer's steward for that site, if another site redeemed on the account about then or since |
| `failover_elsewhere`, `packet_loss_elsewhere` | Attempts that *need* the site or link | Any attempt in earshot, for any length of time. `failover` has no upper bound either, as in the contract |
| `fetching_rights`, `fetched_in_vain` | Only if a retry will succeed | Also when the retry is refused |
| `decider_out_of_reach` | When it is | Every own-ID purchase in any partition |
| `heal_unheard` | `cut_off` while connected is wrong | Allowed for a round trip and 200 ms, which physics needs; and throughout an added delay of 1 s, though "slowness is not a partition" |
| `link_healing` | Attempts that need the link | Attempts at any site |

`check/` shares the last five in some form, since a caller cannot see what its attempt needed or when a site heard of a heal; they belong in the contract. `workload` also judges
no global read or lookup during load, so it could not have seen finding 1, and since `redeemed` is derived from what is held, only the callers' own books test promise 3.
