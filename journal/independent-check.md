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
10. **A cut-off site that changed leader** said `unavailable` up to 2.7 s into the cut. A new leader that hears no site at all then gave up after 550 ms ([now 800](cut-or-hiccup.md)),
    or four round trips to the nearest if that is longer. One that hears some still gives the rest a fresh grace, since a false `cut_off` is worse.

One run since (3 sites of 4, 80 s of killed and paused leaders, `pause_half` and rolling restarts, 31,098 calls) had no wrong answer and 10 late ones.
Those shown were true retries that met a handover, and were told `unavailable`; they are [now replayed](sending-twice.md).

At `83493e5`, `check/run` (3 sites of 3, 73 faults, 181,299 calls, on a busy machine) had no wrong answer and 53 late ones.

## After the last fixes
Each shape ran once, for 180 s on 17 of the machine's cores. A fix to the cut detector then landed, so each ran once more. **None had a wrong answer, and all four had late ones.**

| Commit | Shape | Seed | Calls | Faults | Late while connected | Late while partitioned |
|---|---|--:|--:|--:|--:|--:|
| `dd2dc3b` | 3 sites of 3 | 1 | 185,875 | 78 | 5 | 9 |
| `dd2dc3b` | 6 sites of 3 | 11 | 197,145 | 97 | 16 | 23 |
| `a6c672a` | 3 sites of 3 | 1 | 186,988 | 78 | 5 | 2 |
| `a6c672a` | 6 sites of 3 | 11 | 198,356 | 97 | 18 | 11 |

    check/run
    check/run --seed 11 --sites iad,fra,sin,sjc,gru,syd

At `a6c672a`, 22 of the 23 while connected were `unavailable`, within 800 ms: 20 for a minted ID just after a heal, and 2 in a rolling restart. The other was a refusal after 503 ms.
All 13 while partitioned were a prompt `unavailable` after a cut's first second, on an account that another site was asking for too; 12 were retries of [racers](racers.md) that the cut had caught.
No scene fences a site. By hand, on the demo: a minority cannot fence unless told to, a mutual fence raises its alarm, and minted sales outlive their steward and seller together.

## On separate machines
The check also recorded beside [`wipe` on 26 one-core machines](one-core.md). Two runs had no wrong answer, and some late ones. **In the last two, where the site stayed
overloaded, it reported `lost` 27 and 18 times.** Two of the 45 were traced. In both, a purchase got its first yes, with `replayed: false`, only after the closing read
that was blamed for leaving it out, so the check was at fault. The other 43 were not traced, and their records are gone. `bench`'s own audit found nothing lost.

**The rule was unsound.** Of the four ways to report `lost`, three compare one ID's answers in order, and stand. The fourth held the closing read to all that callers knew
*later*: purchases that the audit itself then made, and timed-out calls that counted after the read. It also judged incomplete reads. Now the read must hold every yes from before it,
and may hold only what proved to have counted. A second read, once every ID is resolved, must be exact. An audit that cannot finish fails as `unsettled`.

**Reproduced once**, on 3 sites of 3: one site killed twice, then made to share a core with twelve busy loops until well into the audit (363,601 calls, 29,568 timeouts).

| On the same record | Old rule | New rule | Traced to |
|---|--:|--:|---|
| `lost` | 43 | 0 | 6 purchases first made by the audit; in 37 accounts, calls whose first yes came after the read. Every second read was exact, and every yes replayed |
| `unsettled` | 17 | 28 | Local and global reads up to 21 s apart, while the starved site still worked off its calls |
| `cut_off_while_connected` | 95 | 95 | The site truly had no leader, but the timeline ends a restart after 30 s, when it reports `stuck` |

So nothing was lost there. That makes the same cause likely for the first 43, and does not prove it.

## A second review
Reading the code against the issues found a wrong answer that no load had reached: **`cut_off` with enough local rights**, when a refusal kept for a retry outlived a top-up of
the steward's pool. The recorder now tells that story. It gave 19 such findings in 80 s of cuts before `819b530`. At `27c97bb` the same run had no wrong answer.
It had 3 late ones: a racer's own ID stayed `unavailable` all through a cut. The check does not excuse that, since the contract has the receiving site decide an own ID.

On the demo, relays, lookups, the largest amounts, a hammered empty account, large requests among small ones, truncated and garbled files, two wiped disks of three, and 5,000 idle connections
on each port did no harm. A wholly wiped site stopped. A site rolled back over three minted redemptions **did not**, though connected, and spent them again: it had sent nothing about them.

Changes to tests that followed failures:

| Change | As strict? | Now |
|---|---|---|
| `86618eb`, a backlog of IDs on a slow link | **No.** It skips the first 5 s, in which 13 requests are late, by up to 951 ms. Its last four were never judged | All are judged, and [on time](round-a-stall.md) |
| `a8a4356`, time passes before looking for leftovers | Yes: what it waits for expires by the ledger's clock | Unchanged |
| `a7b79ab`, a parked request whose leader dies | Moved from a far site to a near one. The far one gets `unavailable` at 460 ms, which the contract excuses | Both are tested, the far one with its retry |
| `a7b79ab`, a handover | **No.** It allows 1,000 ms for the contract's 668, and 4 calls of 800 take up to 672 | It allows 500, which [a briefing](handing-over.md) now meets |
| `0fb5e34`, a connection given up | **No.** It took the server's short stall, but lost no message | They are lost. 200 lossy seeds: no wrong answer, and 53 late either way |
| `1480fb6`, a stall ends with its fault | Yes | Unchanged |
| The seeds' clients waited 4 s under link faults | **No** limit was eased, but callers never gave up on a slow link | Mostly 1 s. 300 such seeds: no wrong answer, 62 late against 64 |
| `20c8ae9`, asking once who leads | **No.** A leader that took 250 ms to answer was spared | Asked three times, as before |
| `26662f5`, at most 64 waits followed | **No** | All are followed. Planted bugs may still survive 1,000 seeds, not 500; that was not tried again |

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
| `race_cut_short` | `unavailable` when the site that must decide is out of reach | Takes a racer's steward for that site, if another site redeemed on the account within 500 ms of it. As first written it took any later redemption for a race; a second reader found that |
| `failover_elsewhere`, `packet_loss_elsewhere` | Attempts that *need* the site or link | Any attempt in earshot, for any length of time. `failover` has no upper bound either, as in the contract |
| `fetching_rights`, `fetched_in_vain` | Only if a retry will succeed | Also when the retry is refused |
| `decider_out_of_reach` | When it is | Every own-ID purchase in any partition |
| `heal_unheard` | `cut_off` while connected is wrong | Allowed for a round trip and 200 ms, which physics needs; and throughout an added delay of 1 s, though "slowness is not a partition" |
| `link_healing` | Attempts that need the link | Attempts at any site |

`check/` shares the last five in some form, since a caller cannot see what its attempt needed or when a site heard of a heal; they belong in the contract. `workload` also judges
no global read or lookup during load, so it could not have seen finding 1, and since `redeemed` is derived from what is held, only the callers' own books test promise 3.
