# What the independent check found in the new ledger

The model has one account, no reads and no node that hosts an index. So the check aimed at those parts, by reading them against the model and by runs on real processes.
It gained stories that send one own ID to every site with up to three amounts (`--reuse`), and scenes that empty, roll back and damage all of a site's index files (`--faults index`).
Each run had four cores of a busy machine.

| Find | How it was found | Outcome |
|---|---|---|
| After a fence, a lookup stated too few units | Six times in run 106 | Fixed |
| A restart after a fence stalled all refusals | Read, then `spot two_of_five_down_long_after_a_fence` | Fixed |
| A replica dropped a batch if its own site's records had just used up its room, and never fetched it again | Read. A backlog of 400,000 IDs did not show it | Fixed |
| A node that became a replica again never fetched from a quiet payer's new leader | Read. `spot index_moves_twice` ran only after the fix | Fixed |
| Recovery waited for any member's node that was catching up | Read. A spot failed to keep a node catching up for long enough, and was dropped | Not reproduced |
| Dead replicas raised the alarm for full disks | Three times in run 104 | Not seen in the later runs 201 and 203 |
| An ID that survivors had replayed was told `insufficient` | Once in run 106 | **Open** |
| The closing audit of 20,000 accounts overloads a steward | Runs 102, 110 and 201 | **Open** |

## A lookup stated too few units
One site charged an ID 1 unit, and another then charged it 150 and was lost over a minute later. A lookup said 1. The model reports every charge that matches an ask, but the index reported only the earliest, and only the index knows a fenced site's charges.
Reporting all of them would have enlarged every report. The index now reports the largest, which is the ID's cost, and the model lets any match answer an ask. The lookup takes it whoever paid it, since a member's charge after its poll could otherwise hide the fenced site's. See `IndexAfterAFenceTest`.

## A restart after a fence
A replica knew only in memory that it had recovered. So after any fence, however old, each restart needed two of three particular nodes at every member. With two of another site's five nodes down, restarting the steward's nodes in turn left a refusal `unavailable` for all of the 20 s that the spot waited.
Trusting the log's mark instead would be wrong for a replica that has lost its disk. The manifest now holds the mark beside the cursors. A copy of the model in which a finished recovery outlives a crash had no failure in 40,000 games.

## A replayed ID was refused
A steward charged an ID, and replayed it to three other sites. It was cut off 0.11 s after the charge, before its stream had left, and then destroyed. A fifth site later said `insufficient`.
The charge had not been copied, so this is beyond the fault model, but three survivors hold a note of it. Handing such notes to their sites' indexes should cure it (argued). `BeyondTheFaultModelTest` has the story.
A connected site's last moments are exposed in the same way: runs 101 and 107 had three `fence_refuses_an_unheard_id` with no cut before the loss.

## The audit overloads a steward
The ballast's audit reads and drains 10,000 accounts a second. With no fault, three sites of three and one run of each build:

| | `d183e898` | New ledger |
|---|--:|--:|
| The audit ends, after the load (it starts at 10 s) | 11.7 s | 20.9 s |
| Late attempts | 6,220 | 48,749 |
| WAN bytes for each request | 47 | 69 |

After faults, and on a busier machine, 56 and 1,310 accounts were `unsettled`. The printed examples were all balances that stayed `unavailable`. The old build was not run in those conditions.
Both builds finish in 11.4 s on the simulator's instant machines, so the cause is processor time. In a small profile of the steward (143 samples in the ledger), half went to `Steward.flush` and a sixth to `Reads.flush`. Both visit waiting work again at each report or entry, which may feed the overload (argued).

## Wrong guesses, and what held
- Run 105 reported `overspent`, and the check was at fault. An ID was charged at one site, retried 35 s later at another, and used again at the first after 2.6 periods with many cuts. That charge was voided against the retry's, though its caller was told `replayed: false`. **An ID's period runs from its latest charge at any site,** and the story now waits for that.
- In the same run a node took 31 s to start, which led to findings of `cut_off_while_connected`, `not_ready` and `unsettled`. A spot with 14 nodes shared its cores. Run 108 played the same scenes for longer, with no wrong answer.
- A report carries at most 256 matches, so a backlog of duplicates looked too slow for the 10 s. It was not: after a cut of 28 s at 15,000 IDs a second, each sent twice, the books were exact at the first read.
- An index whose files were deleted under 20,000 redemptions a second was rebuilt with no wrong answer. A retention period of 5 s, with a cut of 12 s, had none either.
- On full cores, 12 of 242 redemptions that were sent to the same site just after their 404 got `unavailable`. No retry of those was late.
