# The independent check of the new ledger

This was the check against [the promises](../testing/blackbox/PROMISES.md), by a tester who did not write the ledger, but who fixed [two of its finds](checking-the-new-ledger.md) beforehand.
It ran at `dae9cc9b` and, for the change to write-offs that followed, at **`2051be45`**. It made four runs of 173,000 calls and 68 faults, and played six of the spots.

**No run overspent, charged twice or gave a wrong total, and no node stopped by itself or stayed unready.** The only wrong answers were about purchases and IDs that a destroyed site alone had known.
**The ballast's audit failed,** because it overloaded the steward.

## The promises

| Promise | Result | Evidence |
|---|---|---|
| P44, P45 | **Broken** | In run 201, 1,310 of the ballast's 20,001 accounts were `unsettled`. In the examples, balances stayed `unavailable` for 10 s while the audit asked for 10,000 accounts a second on full cores. The recorders' audits all passed |
| P29 | **Broken** | With no fault near, answers took up to 764 ms in run 202. Most slow answers were yeses that needed the units of a fresh duplicate |
| P33 | **Broken** | 18 answers in partitions took over 200 ms, 15 of them on full cores |
| P34, P35 | **Broken** | In runs 202 and 204, 131 attempts stayed `unavailable` in a partition, as racers' do |
| P81 | **Broken** | In run 202, seven calls were `unavailable` just after the new site was ready |
| P84, P85, P86 | **Broken** | In run 204, only for what the lost site took in its last moments or while cut off. That is beyond the fault model of P127 |
| P90 | **Broken** | Both runs that lost a steward. It is at odds with P89 |
| P126 | Held in part | A few attempts that local rights covered were `unavailable` with no excuse |
| P1, P3, P4, P7 to P20, P22 to P28, P47 to P56, P59, P70, P72, P80, P83, P87 to P89, P91 to P95, P125, P127, P128 | Held | As far as these runs and spots play them |
| All others | Not checked | Their scenes and spots were not played. The [known issues](../docs/known-issues.md) list the breaches that are known |

## The runs

Every node was its own process. Each run had four cores of a busy machine for all of its nodes, the recorders and the delay line, so its timings are rough. No seed was repeated.

| Commit | `testing/blackbox/run --lab --reuse` | Calls | Faults | Wrong | Late |
|---|---|--:|--:|---|---|
| `dae9cc9b` | `--seed 201 --ballast 1500 --faults index,empty_disks,old_disks,kill_leader,pause_leader,isolate,long_cut --duration 75 --rate 15` | 29,993 | 12 | 1,310 `unsettled`, in a ballast of 180,000 more requests | 97 |
| `dae9cc9b` | `--seed 202 --nodes 1 --join gru --lose steward --faults isolate,flap,empty_indexes --duration 36 --rate 15` | 67,502 | 26 | None | 1,155 by P90, and 257 |
| `dae9cc9b` | `--seed 203 --nodes 5 --sites iad,fra --retention 60 --faults index_nodes_away,empty_disks,pause_leader,isolate --duration 80 --rate 15` | 27,150 | 15 | None | 4 |
| `2051be45` | `--seed 204 --nodes 1 --sites iad,fra,sin,gru --lose steward --cut-first --faults isolate,flap,empty_indexes --duration 30 --rate 15` | 48,252 | 15 | 23 `fence_forgets_a_cut_off_purchase`, 29 `fence_refuses_an_unheard_id` | 651 by P90, and 202 |

## The spots

These hold:

- At `dae9cc9b`: `own_id_is_new_in_time`, `duplicate_across_a_long_cut` and `reused_id_at_another_site`.
- At `2051be45`: `steward_lost_in_a_joins_census`, `retries_after_a_stewards_fence` and `two_of_five_down_long_after_a_fence`.

`lookup_before_a_join` (P82) was **broken** shortly before this check, and was not played again. A lookup of an unused ID said 404 before a listed site had joined, where the promise is 503. That [has since been fixed](reading-the-changed-tests.md#a-404-before-a-join-was-not-final).

[The journal](checks-before-the-new-ledger.md) has the figures of earlier checks.
