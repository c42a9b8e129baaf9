# The independent check

`check/` was written from the documents alone, by people who had written none of the service. [`check/PROMISES.md`](../check/PROMISES.md) lists
the promises and how each is tested. A seed fixes the draws, not the timing, so only a scripted test shows that a finding is mended.

## The latest round
Every run is here, and none was repeated without a change. *Wrong* counts accounts, with the number of the finding below. Each was on real processes, on a few cores of a busy machine, so its late answers say little.
The first three were made while the scene for a lost site was being written.

| Commit | Cores | `check/run` | Calls | Faults | Wrong | Late: connected | partitioned |
|---|--:|---|--:|--:|--:|--:|--:|
| `2ef2b19` | 3 | `--lose iad --duration 20 --faults isolate,kill_leader --rate 40` | 24,237 | 8 | **2** (12) | 0 | 0 |
| `2ef2b19` | 3 | The same with `--seed 2 --cut-first --rate 50` | 35,001 | 8 | 0 | 0 | 3 |
| `39cc34b` | 3 | `--seed 5 --sites iad,fra,sin,gru --lose fra --cut-first --duration 100 --rate 50` | 72,349 | 44 | 0 | 0 | 10 |
| `39cc34b` | 3 | `--seed 4 --duration 120 --rate 50`, with UDP blocked | 45,647 | 39 | 0 | 1 | 467 |
| `acdc53e` | 3 | `--rate 60` | 77,713 | 67 | 0 | 0 | 0 |
| `acdc53e` | 3 | `--seed 12 --nodes 4 --lose iad --cut-first --duration 120 --rate 50` | 78,573 | 49 | 0 | 0 | 0 |
| `acdc53e` | 3 | `--seed 13 --sites iad,fra,sin,sjc --lose iad --duration 120 --rate 50` | 72,742 | 47 | 0 | 1 | 3 |
| `b665759` | 3 | `--seed 14 --lose steward --cut-first --duration 120 --rate 60` | 88,699 | 45 | **1** (13) | 0 | 0 |
| `fb32b0b` | 3 | The same, after the mending of 13 | 90,568 | 43 | 0 | 1 | 0 |
| `fb32b0b` | 10 | With no options | 186,921 | 77 | **1** (14) | 10 | 0 |
| `fb32b0b` | 10 | `--seed 11 --sites iad,fra,sin,sjc,gru,syd --lose steward --cut-first --duration 150` | 276,346 | 80 | **3** (15) | 0 | 3 |
| `fb32b0b` | 3 | `--seed 16 --sites iad,fra,sin,gru --lose steward --duration 120 --rate 50` | 87,352 | 40 | 0 | 7 | 1 |
| `fb32b0b` | 10 | `--seed 15 --nodes 4 --lose steward --duration 120` | 211,421 | 51 | 0 | 0 | 13 |
| `e7fc41b` | 10 | With no options, after the mending of 14 | 186,427 | 72 | 0 | 3 | 0 |
| `4f21600` | 5 | Seed 11 as above, after the mending of 15 | 285,532 | 80 | 0 | 1 | 12 |
| `0f6d950` | 5 | Seed 14 as above. **Spoilt:** the shell that had started it ended while a site was paused, so the system woke that site's nodes and hung up on them | 271,533 | 37 | void | | |
| `0f6d950` | 5 | `--seed 16 --sites iad,fra,sin,gru --lose steward --duration 120` | 245,885 | 44 | 0 | 74 | 129 |
| `0f6d950` | 5 | `--seed 17 --sites iad,fra,sin,sjc,gru --lose steward --duration 100` | 204,641 | 32 | 0 | 26 | 17 |
| `0f6d950` | 5 | `--seed 18 --sites iad,fra,sin,gru --lose gru --cut-first --duration 100` | 226,595 | 34 | 0 | 141 | 45 |
| `592467b` | 5 | Seed 14 as above | 84,031 | 43 | 0 | 1 | 24 |
| `592467b` | 5 | Seed 11 as above, on cores so busy that the recorders stalled 1,214 times | 442,854 | 51 | 0 | 3,074 | 20,782 |
| `e541786` | 5 | `--seed 19 --sites iad,fra,sin,gru --lose steward --cut-first --duration 100 --rate 80`; they stalled 292 times | 179,455 | 32 | 0 | 193 | 2,089 |

It also recorded beside `faults` on 436 one-core machines, at `5682082`, where [the sites kept holding elections](election-storm.md). Of 94,903 calls about 12,000 were late, and **5 accounts were `unsettled`**; nothing else was wrong. Beside two later runs, near `1129d2a` and `612a6f2`, it found no wrong answer and nothing unsettled; 1,135 of 56,054 calls were late, and 1,647 of 58,786, with one balance incomplete.

Without UDP, the 467 were a prompt `unavailable` after a cut's first second, and the alarm was raised, as [the guarantees](../docs/guarantees.md) say.
A lost steward's limits are real: in the run at `b665759`, of 2,293 accounts, 55 lacked an acknowledged purchase at the end, 78 had one credited anew,
35 showed fewer units redeemed than had been told yes, and 74 had own-ID purchases held back. The scene crowds purchases into the seconds for which the steward sells while cut off.

## What it has found
Numbers 1 to 4 have tests in `LedgerTest` or `ServerTest`, and 5 to 10 in `FoundByTheCheckTest`.

1. **A complete balance left out earlier yeses,** when a duplicate returned during the read. The read is now capped by the ceiling.
2. **A retry of a charged ID was told `insufficient`,** having overtaken the news of a minted purchase. It now asks the steward behind that news.
3. **One changed byte in `owner.json` stopped a node for good.** The label is now kept twice.
4. **A yes named a site that then refused the ID.** Each site that shares a grant now says yes in its own name.
5. **`replayed: true` on an ID's only attempt,** when a leader changed. See [sending an attempt twice](sending-twice.md).
6. **`insufficient` with the whole balance left,** when a cut made the winner of a race withdraw. See [racers](racers.md).
7. A site that lost its majority stalled callers at the others for up to 2 s.
8. A forwarded call could hang for 2 s after a heal.
9. A rolling restart failed forwarded calls over HTTP.
10. A cut-off site that changed leader said `unavailable` up to 2.7 s into the cut.
11. **`cut_off` with enough local rights,** when a refusal kept for a retry outlived a top-up. It was found by reading; the recorder then showed it 19 times in 80 s.
12. **After a steward's fence, a charged own ID that is retried at another site may be told `insufficient`. Not mended:** the heir could only answer `unavailable`
    to every such refusal for a day. The guarantees now list it, and the check allows just that.
13. **A write-off of 4 units on an account that had bought 2.** A grant shared by two sites was added to the estate in case both tallied it, though a cut made one withdraw.
    It is now added when the second confirms (`5682082`).
14. **Finding 1 came back** with `1b0b76f`: the steward's own site charged the duplicate after the read had polled it, and no longer told the steward at once. A read now polls that site last.
15. **After a fence, three accounts of 5,879 were each wrong by one duplicate own ID,** in the write-off or in `purchased`. [Duplicates are now counted by payment](losing-a-site.md), and `FenceTest` has all three.

Earlier rounds made some 20 runs of up to 360,000 calls. In the last four, at `dd2dc3b` and `a6c672a` on 17 cores, none of 768,000 calls was wrong, and 89 were late.
By hand: a site whose disks were all rolled back over three minted redemptions did not stop, and spent them again, as it had sent nothing about them.

## Corrections to the check itself
- **It reported `lost` 45 times beside [`wipe` on one-core machines](one-core.md), by an unsound rule** that held the closing read to what callers learned later. Two were traced to that;
  the other 43 records are gone. On a starved site here the old rule gave 43 again, all traced, and the new one none. That makes the same cause likely, and does not prove it.
- A global read sets rights moving, so the audit's local reads now go first.
- The first run with a lost site also reported `written_off_twice` for 12 accounts. Each had an ID that the lost site had charged too, which the write-off may hold. Such IDs are now left out of that bound.
- The second was held to 200 ms while the census was ending, when some sites were connected again. Either limit is now accepted from the first site's end of it to the last's.

## Second readings of changed tests
Every change to a test, a check or a fault injector since `6836501` was read by someone who had not written it. Those not named here were as strict or stricter.

| Change | As strict? | Now |
|---|---|---|
| `dd299a8`: without UDP, `cut_off` is due after 10 s, not one | **No.** But a stall looks the same, and late is better than wrong. It also judged one answer only by its time | A stated limit; `516e752` judges the answer |
| `e5bfe5d`: an undecided racer is late | Stricter, but one case was dropped as its tests moved | Restored in `6a034fe` |
| `5afbf39`: entries at once, given spare processors | No seed ran that path | A tenth do, since `20df25f` |
| `d5cf375`, `3ce3480`: `bench` touches heaps, runs nodes under `nice`, and warms its driver | No check moved, but the setting is kinder | Figures from before are not like for like |
| `5a1393b`: a packet that is sent again into a cut is lost | Yes. It followed a failed seed, but the model was wrong: such a packet crossed the cut | Unchanged |

Of the earlier rounds' changes, several were looser. Two were reverted, and the rest have been made strict again, except that planted bugs may take 1,000 seeds to catch, not 500.

## Excuses in `workload` that are looser than the contract

| Excuse | The contract | The check |
|---|---|---|
| `failover_elsewhere`, `packet_loss_elsewhere` | Attempts that *need* the site or link | Any attempt in earshot, for any length of time |
| `fetching_rights`, `fetched_in_vain` | Only if a retry will succeed | Also when the retry is refused |
| `decider_out_of_reach` | When it is | Every own-ID purchase in any partition |
| `heal_unheard` | `cut_off` while connected is wrong | Allowed for a round trip and 200 ms, which physics needs; and throughout an added delay of 1 s |
| `link_healing` | Attempts that need the link | Attempts at any site |

`check/` shares these in some form, since a caller cannot see what its attempt needed or when a site heard of a heal. `workload` also judges no global
read or lookup during load, so it could not have seen finding 1.
