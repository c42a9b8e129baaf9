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

## Open: wrong answers
5. **`replayed: true` on an ID's only attempt**, against `openapi.yaml`. Kill or stop a leader while a request is parked or committing: `Node.reroute`
   sends it again and the copy replays. The charge is right, but a caller who skips the job on `replayed` pays for nothing. Either the charge must record
   its attempt, or the HTTP documents must warn of this as `EscrowClient` does. Until then `check/run` fails with `false_replay`.
6. **`insufficient` with the whole balance left.** Three sites race for all 100 units, and a cut begins 70 ms later. The steward grants one racer and tells
   another `insufficient`; the cut makes the winner withdraw. Nobody wins, and `redeemed` ends at 0. [Gathering rights](gathering-rights.md) chose this
   and `workload` excuses it as `decline_unheard`, but the contract calls `insufficient` proven and names no such exception.

## Open: late answers
These four come from the design, not from the busy machine. The causes were found by reading.

7. **A site that loses its majority stalls callers at the others for up to 2 s**, where 200 ms is owed (`--faults pause_half`). Its leader heartbeats
   for 500 ms more, and then its nodes speak for it for 1.5 s.
8. **A forwarded call sent within 250 ms of a heal can hang for 2 s.** Such calls are never sent again. Probably it is lost with its connection, or is
   overtaken as the route shortens and then dropped by `isFirstCopy`; neither was confirmed.
9. **A rolling restart fails calls over HTTP.** Those being forwarded to or from the site get `unavailable` at each handover. The library retries them.
10. **A cut-off site that changes leader** still says `unavailable` up to 2.7 s into the cut, since a new leader gives the links a fresh grace.

Reads also say `complete: false` for about a second after one link is cut, as [the note on cuts](cut-or-hiccup.md) expects. Most other late answers were near
misses: of 1,887 slow answers in partitions in the last runs, 1,664 took under 300 ms. The node gives up at 170 ms, and the recorders themselves stalled for up to 616 ms,
so timing needs a quiet machine.

## Corrections to the check itself
- The audit read local and global balances at once, and the global read set rights moving: 3 false `unsettled` in the first run. Local reads now go first.
- Finding 5 was first counted under `charged_twice`. It has its own name, and still fails.
- The 200 ms limit was applied while a cut was only being ordered, and in the last second before a returned majority was seen ready. It no longer is.
- A request with bad units that timed out crashed the verdict.

## Review of `workload`'s checks
**The changed reference counter (`05ed94c`) left the test as strict.** The failure came before the commit, so history cannot show that the check stayed. But the first
reference, run against today's check, fails with exactly the 1,356 wrong refusals of [the journal](reading-the-checks.md), and is now a planted bug. The new reference
never says yes at a cut-off site, so it shows less about false alarms; the simulator covers that.

**Excuses that are looser than the contract:**

| Excuse | The contract | The check |
|---|---|---|
| `decline_unheard` | Only charged requests explain `insufficient` | Uncharged ones do too, until after the heal. It hides finding 6 |
| `failover_elsewhere`, `packet_loss_elsewhere` | Attempts that *need* the site or link | Any attempt in earshot, for any length of time. `failover` has no upper bound either, as in the contract |
| `fetching_rights`, `fetched_in_vain` | Only if a retry will succeed | Also when the retry is refused |
| `decider_out_of_reach` | When it is | Every own-ID purchase in any partition |
| `heal_unheard` | `cut_off` while connected is wrong | Allowed for a round trip and 200 ms, which physics needs; and throughout an added delay of 1 s, though "slowness is not a partition" |
| `link_healing` | Attempts that need the link | Attempts at any site |

`check/` shares the last five in some form, since a caller cannot see what its attempt needed or when a site heard of a heal; they belong in the contract. It does not share the first. `workload` also judges
no global read or lookup during load, so it could not have seen finding 1, and since `redeemed` is derived from what is held, only the callers' own books test promise 3.
