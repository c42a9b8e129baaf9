# The independent check

`testing/blackbox/` was written from the documents alone, by people who had written none of the service. [`testing/blackbox/PROMISES.md`](../testing/blackbox/PROMISES.md) lists
the promises and how each is tested. A seed fixes the draws, not the timing, so only a scripted test shows that a finding is mended.

## After the changes to links, queues and the store
Six runs at `1e757f9`, each on its own eight-core machine and without the start-up cache, made 1.6 million calls under 258 faults. The check's code was unchanged, and no run was repeated.
**One balance was judged wrong (finding 18). No yes, refusal or total was, and every run had late answers.**

| `testing/blackbox/run --seed` | Calls | Wrong | Late | Of those, undecided in a partition |
|---|--:|--:|--:|--:|
| `601 --duration 300` | 401,365 | 0 | 178 | 92 |
| `602 --nodes 4 --duration 180` | 266,145 | 0 | 174 | 111 |
| `603 --faults short_cuts,long_cut,failover_in_a_cut,no_leader,flap --duration 150` | 199,217 | 0 | 89 | 77 |
| `604 --sites iad,fra,sin,gru --lose steward --cut-first --duration 120` | 305,069 | 0 | 202, and 5,376 purchases that waited for the reopening | 126 |
| `605 --sites iad,fra,sin,gru --lose gru --cut-first --duration 100` | 263,750 | **1** | 159 | 122 |
| `606 --duration 120`, with UDP blocked | 174,953 | 0 | 4,179 | 3,961 |

The first five had 802 late answers, against 764 for the same commands at `ca04852`. Their seeds differ, so that shows neither a gain nor a loss.
Of their 528 undecided calls, 474 were forwarded minted IDs, as in finding 17. The other 54 named a steward that was out of reach; we did not trace them.
The longest late answer took 1.3 s. Without UDP no cut was proven, so nobody was told `cut_off`. That run's 61 late answers while connected were all sent within half a second, at its start, when the block begins.

**Second readings.** Someone who had not written them read the changes to tests in `ce6ae75` and `ab89faa`. Each is at least as strict as before. Two remarks:
- `aLinkIsBackToItsUsualPacketsSoonAfterACutHeals` bounds all packets, at 70 and then 37 a second. Its predecessor at `6394f50` allowed no copies at all, so the two do not compare exactly.
- `PacketFuzzTest.datagrams` refuses a datagram whose beacon is empty, while a node goes on to decode the rest.

## Runs against the more exact contract
The check now tests that a refusal is final, when a heal counts, the 150 ms wait, quoted keys, partial balances, `/readyz`, `declare-lost`, and the reopening after a fence.
New stories and scenes changed what each seed draws, so these seeds do not compare with those of the next section.
All runs shared a busy machine, so slow answers say little. "Before its merge" means a build of that fix on its own branch. The first seven runs also showed the known faults
that their builds had not yet fixed: quoted keys, false figures in partial balances, and giving up after 100 ms.

| Build | `testing/blackbox/run --seed` | Calls | Result |
|---|---|--:|---|
| `30e40c5` | `31 --faults short_cuts,isolate,no_leader --duration 70 --rate 60` | 38,888 | **17 of 433 refused IDs were charged afterwards,** 6 after `cut_off` and 11 after a 404. 18 probes were ready without a leader |
| `30e40c5` | `32 --lose steward --cut-first --faults isolate --duration 20 --rate 50` | 52,846 | **139 purchases were credited twice, and 52 accounts overspent** |
| Final refusals, before its merge | Seed 31 as above; then seed 34, with long cuts and failovers in a cut | 112,365 | None of 1,392 refused IDs was charged |
| Reopening, before its merge | Seeds 33 and 35, `--lose steward --cut-first`, on 3 and 4 sites | 142,820 | 283 payments were blocked, and none was credited twice. Refusals were not yet final: 3 were charged |
| `75fd5ab` | `37 --faults declare_lost,amnesia,isolate --duration 70 --rate 40` | 33,297 | Two declarations; nothing new |
| `0dd52ec`, before its merge | `36 --faults short_cuts,isolate,no_leader,long_cut,cut_link,kill_leader --duration 70 --rate 60` | 39,482 | No wrong answer. Finding 17 |
| The same | `38 --duration 170 --rate 50` | 80,630 | No wrong answer |
| The same | `39 --sites iad,fra,sin,gru --lose steward --cut-first --duration 70 --rate 50` | 96,382 | **One wrong answer,** finding 16 |
| `0dd52ec` | `40 --sites iad,fra,sin,gru --lose steward --cut-first --duration 20 --rate 50`, with more reads of idle accounts | 49,395 | **7 wrong answers,** all finding 16. No node halted |

Three more runs were void. One was of an unrelated branch. In one the check passed `declare-lost` an option that it does not have.
The third began while its jars were being rebuilt, so nodes that restarted ran another build than their peers.
Those halted on their digests, and 9 calls got the body of another kind of call. Seed 40 above is its repeat on one build.

Two kinds of late answer in these runs may be the check's error. They are still counted.
- A site is held to 200 ms until a returning majority passes `/readyz`, although that site may be reachable slightly sooner.
- In the second after a link is routed round, `unavailable` must come within 500 ms. The service gives a forwarded call its round trip as well, about 635 ms in all, and the contract can be read either way.

### After that round's last fixes
Five runs at `ca04852`, each on its own eight-core machine, made 1.4 million calls under 245 faults. **None had a wrong answer, and all had late ones.**

| `testing/blackbox/run --seed` | Calls | Late | Of those, undecided in a partition |
|---|--:|--:|--:|
| `501 --duration 300` | 393,405 | 220 | 105 |
| `502 --nodes 4 --duration 180` | 244,883 | 42 | 41 |
| `503 --faults short_cuts,long_cut,failover_in_a_cut,no_leader,flap --duration 150` | 201,915 | 28 | 16 |
| `504 --sites iad,fra,sin,gru --lose steward --cut-first --duration 120` | 325,175 | 319, and 6,363 purchases that waited for the reopening | 85 |
| `505 --sites iad,fra,sin,gru --lose gru --cut-first --duration 100` | 243,575 | 155 | 133 |

The undecided calls that we read were all finding 17. The same five commands ran on four earlier commits, with other seeds; one of those twenty runs was lost with its machine. Seed 104 showed finding 16, which was mended afterwards.
Seed 301 reported two balances that named a site out of reach. The figures were that site's own: a third site's leader had relayed them just after losing its majority. The check now allows that for 1 s (`0cbda72`).

**Second readings.** Every change to an existing test since `30e40c5` was read by someone who had not written it, except two added lines in `FenceTest` and a corrected option in `DemoIT`. Five were looser than they needed to be, or hid a case.
Four were tightened: the census game's oracle, the pauses in `BusyMachinesTest`, the waits in `StolenNodeTest`, and the archive in the tests of full disks. The fifth is that new random loads changed what every seed means, so the planted bugs were run again.
One loss of slack stays. A partitioned site now waits the contract's 150 ms, so a pause of over about 50 ms at the wrong moment makes its caller late; it was 80 ms.

## The round before
Every run is here, on real processes, and none was repeated without a change. **None that was judged had a wrong answer.** The last three are of the last change to the service.
The others shared their few cores with other work, so their late answers say little.

| Commit | Cores | `testing/blackbox/run` | Calls | Faults | Wrong | Late: connected | partitioned |
|---|--:|---|--:|--:|--:|--:|--:|
| `4f21600` | 5 | `--seed 11 --sites iad,fra,sin,sjc,gru,syd --lose steward --cut-first --duration 150`, which had shown finding 15 | 285,532 | 80 | 0 | 1 | 12 |
| `0f6d950` | 5 | `--seed 14 --lose steward --cut-first --duration 120 --rate 60`. **Spoilt:** the shell that had started it ended while a site was paused, so the system woke that site's nodes and hung up on them | 271,533 | 37 | void | | |
| `0f6d950` | 5 | `--seed 16 --sites iad,fra,sin,gru --lose steward --duration 120` | 245,885 | 44 | 0 | 74 | 129 |
| `0f6d950` | 5 | `--seed 17 --sites iad,fra,sin,sjc,gru --lose steward --duration 100` | 204,641 | 32 | 0 | 26 | 17 |
| `0f6d950` | 5 | `--seed 18 --sites iad,fra,sin,gru --lose gru --cut-first --duration 100` | 226,595 | 34 | 0 | 141 | 45 |
| `592467b` | 5 | Seed 14 as above | 84,031 | 43 | 0 | 1 | 24 |
| `592467b` | 5 | Seed 11 as above, on cores so busy that the recorders stalled 1,214 times | 442,854 | 51 | 0 | 3,074 | 20,782 |
| `e541786` | 5 | `--seed 19 --sites iad,fra,sin,gru --lose steward --cut-first --duration 100 --rate 80`; they stalled 292 times | 179,455 | 32 | 0 | 193 | 2,089 |
| `554028a` | 5 | `--rate 80` | 110,584 | 56 | 0 | 57 | 20 |
| `e541786` | 5 | `--seed 21 --sites iad,fra,sin,gru --lose steward --cut-first --duration 100 --rate 80` | 152,993 | 28 | 0 | 55 | 893 |
| `a56aa71` | 5 | `--seed 4 --duration 120 --rate 50`, with UDP blocked | 46,688 | 39 | 0 | 0 | 395 |
| `a56aa71` | 5 | `--seed 22 --nodes 4 --lose steward --duration 120 --rate 60` | 97,160 | 43 | 0 | 0 | 2 |
| `6dcc624` | 10 | With no options | 200,336 | 68 | 0 | 0 | 4 |
| `6dcc624` | 10 | `--seed 23 --nodes 4 --duration 150` | 163,219 | 50 | 0 | 0 | 0 |
| `6dcc624` | 10 | Seed 11 as above | 300,525 | 74 | 0 | 0 | 6 |

Of the last ten late answers, eight were retries of two [racers that a cut left undecided](racers.md). Two were minted IDs that `fra` forwarded to `syd`, 267 ms there and back,
a quarter of a second before its status showed its census over. They took 278 and 496 ms, where 200 were still owed.

It also recorded beside `faults` on 436 one-core machines, at `5682082`, where [the sites kept holding elections](election-storm.md). Of 94,903 calls about 12,000 were late, and **5 accounts were `unsettled`**; nothing else was wrong. Beside two later runs, near `1129d2a` and `612a6f2`, it found no wrong answer and nothing unsettled; 1,135 of 56,054 calls were late, and 1,647 of 58,786, with one balance incomplete.

Without UDP, all but one of the 395 were a prompt `unavailable` after a cut's first second, and the alarm was raised, as [the guarantees](../docs/guarantees.md) say.
A lost steward's limits are real: in an earlier run, at `b665759`, of 2,293 accounts, 55 lacked an acknowledged purchase at the end, 78 had one credited anew,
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
16. **During a lost steward's census, a balance says that every reachable site holds 0.** It is marked incomplete, but the contract has unknown figures left out. It lasted about a round trip.
    The figures were capped by the heir's ceiling, which is 0 until the census fills it in. An incomplete balance now states what each site reported, with no cap. `ReadsTest` has this case and two more that reading found:
    in any cut, the cap took a cut-off site's unreported spending from another site's figure; and during a join's census, a complete balance counted a gift on its way as redeemed.
17. **While partitioned, a forwarded minted ID never gets its refusal from a far site.** With `fra` cut off, each retry at `iad` of an ID minted for `sin`, 236 ms there and back,
    is `unavailable` until the heal. The guarantees list this, but the contract owes the verdict to a retry after 500 ms, so it counts as late. **Since mended,** [with a lease](far-refusals.md).
18. **A complete balance counts a loan at its receiver before the loan has arrived.** In seed 605, just after an operator's credit of 222 units, it said that `fra` held 297 and `sin` 296.
    Their own views said 222 and 232, both 6 s before the read and 1 ms after it; 3 s later they agreed with it. `purchased`, `redeemed`, `remaining` and the sum of `held` were right.
    By our reading of the code, the steward lent the credited units during the read, and `Reads.allotCeiling` counts a loan from its sending. That method is as it was at `6394f50`.
    The contract calls units in flight balance, but no document says under which site `held` lists them, and the check expects a site's own figure on an account that nobody spends from.
    **Not mended, and the check is unchanged,** so it can report this again.

Earlier rounds made some 35 runs of up to 360,000 calls.
By hand: a site whose disks were all rolled back over three minted redemptions did not stop, and spent them again, as it had sent nothing about them.

## Corrections to the check itself
- **It reported `lost` 45 times beside [`wipe` on one-core machines](one-core.md), by an unsound rule** that held the closing read to what callers learned later. Two were traced to that;
  the other 43 records are gone. On a starved site here the old rule gave 43 again, all traced, and the new one none. That makes the same cause likely, and does not prove it.
- A global read sets rights moving, so the audit's local reads now go first.
- The first runs with a lost site showed two rules to be wrong, and a second reader found both corrections too loose. A write-off may now hold only IDs that the lost site could have charged,
  not all that were sent to it. Each site owes 200 ms until its own census ends, not the first site's; the old rule would have passed the two forwarded calls above.
- **It let off every duplicate begun before a loss,** since it took the audit's own replay for a retry after the fence. The six judged runs up to `592467b` were judged again without that, and pass.
- It could have missed [a loan read as redeemed](what-reviews-found.md), since the undecided request that caused the loan counted towards its bound for ever. That now ends at its refusal, and idle accounts are read as a cut heals.
  Only a doctored record has shown this rule to fire.

## Second readings of changed tests
Every change to a test, a check or a fault injector since `1834556` was read by someone who had not written it. Those not named here were as strict or stricter.

| Change | As strict? | Now |
|---|---|---|
| `a04787d`: on a crowded machine, `bench` has restarted nodes yield, and gives nodes a larger nursery | **No.** It followed a failed run, and slower restarts meant more excused calls | The yielding is undone (`ac0248f`). The nursery and `nice` stay, so [figures are not like for like](past-benchmarks.md) |
| `7ceedff`: an attempt at a faulty node does not start a fetch's 500 ms | Yes, at every sound node. The old rule was wrong, as the contract excuses that attempt | Behind a slow disk the clock starts one attempt later |
| `ddb9c48`: the new `CrowdedFaults` puts no step in delay within 50 ms of a heal | No older test is looser, but it was narrowed after 4 of 12,000 failed. Nothing can tell those from no heal | A stated limit |
| `612a6f2`: a test of patience with leaders uses pauses, not overwork | Not the same case. It followed a change of design, and both are from this round | Unchanged |
| `6effd58`: `one-site-deaths` has a new seed | Yes. The old one no longer killed a relay | It has not been run with the new one |

Of the earlier rounds' changes, several were looser. Two were reverted, and the rest have been made strict again, with three exceptions: planted bugs may take 1,000 seeds to catch, not 500;
without UDP, `cut_off` is due after 10 s, not one; and `bench` warms its driver and touches the nodes' heaps.

## Excuses in `workload` that were looser than the contract

They have [since been narrowed](bug-loosened-tests.md#the-checks-excuses). `workload` also judges no global
read or lookup during load, so it could not have seen finding 1.
