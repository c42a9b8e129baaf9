# The independent check's results for release 1.0

Status: a record. [The latest results](../testing/blackbox/RESULTS.md) have replaced these.

This was a full check against [PROMISES.md](../testing/blackbox/PROMISES.md), by a tester who wrote none of the service. It ran on release 1.0.0, as of **`0fe2a8cb`**.
A later, lighter check of divided clusters, batches and the archive's files [has its own record](checking-parts-and-batches.md).
So has [that of teams, the vault and repeated refusals](checking-teams-and-the-vault.md).

**The heavy run recorded and judged 8.6 million calls, at 22,800 a second, and none was answered wrongly. But about 800,000 were late.**
Its steward was a site of 20, in which all of a slice's owners were killed, paused, emptied and rolled back.
Earlier runs [found five faults, which were cured](checking-release-1.md) before these.

## The promises

| Promise | Result | Evidence |
|---|---|---|
| 1: nothing is overspent (P1, P129) | Held | Every run |
| 2: a yes lasts, and counts once (P3 to P15, P141, P161) | Held | In run 521, the audit replayed every yes on its emptied account, and looked up every other ID |
| 3: the books balance within 10 s (P44, P45) | Held | Every run but the first of 523, whose audit did not finish |
| 4: refusals are right (P16 to P28) | Held, **but not in run 523** | Run 521 had 67,448 `insufficient` and 34,995 `cut_off`, each judged by itself. Run 523 is described below |
| 4: an answer in 500 ms (P29, P30, P40) | **Broken** | In run 521, 767,195 attempts were late or undecided while connected, and 6,249 calls had no reply in 2 s |
| 5: an answer in 200 ms (P33, P34) | **Broken** | In run 521, 33,265 attempts were late or undecided in a partition |
| Reads are right (P47, P48, P50, P51) | Held | Every run |
| Reads are prompt and complete (P41, P49) | **Broken** | In run 521, 3,093 reads were late or undecided, and 1,195 balances were incomplete while connected |
| No node stops by itself, and each is ready in 30 s (P39, P56) | Held in every run but one | In the first run of 523, three restarts took longer |
| The migration (P164) | Held | Run 522 |
| Billing through a fence, cancels, moves and a rolling upgrade give right answers (P144 to P150, P152 to P156, P167, P168, P170) | Held | The repeat of run 523 |
| Refunds, freezes and cancels are prompt (P151, P169) | **Broken** | That repeat had 64 late refunds or freezes, and some late cancels |
| All others | Not checked at this commit | The [known issues](../docs/known-issues.md) list the breaches that are known |

## The runs

Every node was its own process on one 32-core machine, with a heap of 512 MB and no optimising compiler. Other work ran beside them. Only seed 523 was repeated, once.

| Seed | `testing/blackbox/run --lab` | Cores | Calls | Faults | Result |
|---|---|---|--:|--:|---|
| 521 | `--nodes 3,20,3 --ballast 20000 --reuse --holds 4 --rate 20 --recorders 1 --duration 160 --faults slices,kill_leader,pause_leader,isolate` | 20 | 8,636,532 | 33 | No wrong answer |
| 522 | `--sites iad,fra,sin,sjc --nodes 1 --migrate --lose steward --reuse --rate 25 --recorders 1 --duration 60 --faults isolate,flap,kill_all` | 6, shared | 53,558 | 16 | No wrong answer. Of 1,027 late ones, 742 were purchases that waited for the reopening |
| 523 | `--nodes 1 --upgrade --join syd --lose sin --billing 8 --rate 8 --recorders 1 --duration 60 --faults isolate,flap,pause_all,move` | 6, shared and full | 152,873 | 24 | **Failed** |
| 523, again | The same | 8, shared | 84,896 | 25 | No wrong answer, and 372 late |
| 524 | `--nodes 1,9,1 --ballast 20000 --reuse --rate 10 --recorders 1 --duration 150 --faults hold_on` | 8, shared | 6,634,882 | 0 | No wrong answer, and about 380,000 late. Two nodes were profiled during it |

Set `LAB_JAVA_OPTS='-Xmx512m -Xms128m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1'` and run `./escrow train` to repeat them. Run 521 takes six minutes with its verdict.

**In run 521 the large site fell behind.** The median wait for its local redemptions was about 10 ms at first, also during the first faults, and rose to over 600 ms. It dropped whenever that site was cut off.
The likely cause is that the machine lacked processor time for 20 replicas, but [that is not proven](checking-release-1.md#the-large-site-that-fell-behind). So this run does not show that the time limits hold under heavy load.

**Run 523 was starved.** Restarts took over 30 s, so a fence was not settled within the 30 s that the check allows. Seven `cut_off` answers from before it had settled then counted as wrong, and the audit ran out of time for seven lookups. No balance was wrong.
Its repeat, on the same build with more processor time, had none of those findings.

## The spots

At `0fe2a8cb`, these hold: `migration_is_cancelled_after_its_approval`, `migration_is_cancelled_and_repeated`, `fenced_site_wakes_after_a_migration`, `billing_after_a_migration` and `refund_races_its_payers_return`.
All other spots were played on commits of the two hours before, from `cd565515` to `8c9b77ee`. They held, except for these known issues:

- **At odds with another promise:** `site_loses_power_in_a_cut`, `one_dead_one_restarted`, `cut_off_purchase_after_a_fence` and `new_purchase_after_a_fence`.
- **Late:** `cut_without_udp` and `far_hold_in_a_cut`.

## The README

In a clean clone at `9b3efa51`, `./escrow demo` built and started, and the example's six commands and two `curl` calls gave the stated answers. The example in Java was not run.

## A later check, with a rolling upgrade

Another tester's recorder judged 95 of 198 promises on `fb6697bd`, some only in part. It used plain HTTP at sites of one or three nodes, and lateness failed no run. **It has not been repeated since the fixes that followed that commit.**
The run `fence` found [a bug that is now fixed](bug-grant-spent-in-an-heirs-cut.md). The tester put the other four failures down to the harness, and ran those scenes again after changing it. One change loosened a rule on retention.

| Run | Calls | Faults | Late | Result | Rules broken |
|---|--:|--:|--:|---|---|
| upgrade | 174,034 | 19 | 0 | FAIL | P45 P136 one site spends the rest, and no more (39) |
| fences | 118,887 | 14 | 0 | FAIL | P45 P136 one site spends the rest, and no more (135) |
| moves | 143,671 | 19 | 0 | PASS |  |
| fence | 130,196 | 11 | 0 | FAIL | P83 P92 a write-off has no units that were spent 3 s before the loss (1) |
| upgrade-faults | 103,209 | 21 | 0 | PASS |  |
| retention | 174,526 | 11 | 2,077 | FAIL | P7 P8 P12 P148 charged once at a site (293); P7 P25 P209 a retry at the payer replays (387); P154 P213 a page has every acknowledged event (3297) |
| disks | 0 | 0 | 0 | HARNESS |  |
| cuts | 135,865 | 18 | 1 | PASS |  |
| nodes | 128,016 | 16 | 0 | PASS |  |
| disks | 72,498 | 11 | 0 | PASS |  |
| upgrade | 105,101 | 19 | 0 | PASS |  |
| fences | 92,718 | 15 | 0 | PASS |  |
| retention | 83,474 | 16 | 3 | PASS |  |
