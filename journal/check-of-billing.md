# The independent check's results before release 1.0

Status: a record. [The latest results](../testing/blackbox/RESULTS.md) have replaced these.

This check was made against [PROMISES.md](../testing/blackbox/PROMISES.md), by a tester who wrote none of the service. It ran on the service as of **`654d4914`** and **`874e395d`**.
It made four runs of 91,000 calls and 57 faults, with 405,000 more redemptions as ballast, and played seven spots.

**No run gave a wrong answer, and no node stopped by itself or stayed unready.** A fence can still lose a refund or pay a part of a refused one, and some promises of time are broken.
Seven earlier runs and the spots [found more, most of which was cured](checking-billing.md) before these.

## The promises

| Promise | Result | Evidence |
|---|---|---|
| P145 | **Broken** | In `spot refunds_meet_a_stewards_fence`, three refunds were `expired` and yet paid in part |
| P147 | **Broken** | An earlier run lost refunds that a survivor had paid on its duplicate. Run 411 did not meet that case, and it is not cured |
| P29 | **Broken** | With no fault near, answers took up to 565 ms in run 408. In run 411, four redemptions were `unavailable` while a refund of their ID was open |
| P33 | **Broken** | Four answers in a partition took up to 251 ms in run 409, while the cores were full |
| P34, P35 | **Broken** | In runs 408 and 409, ten attempts stayed `unavailable` in a partition |
| P137 | **Broken** | In run 408, 11 calls that needed no other site were late near a cut. `spot close_on_an_ample_account` and `spot far_hold_in_a_cut` failed earlier, and are not cured |
| P129 to P136, P144, P146, P148 to P156, P160 | Held | As far as these runs and spots play them. In an earlier run, P151 was broken while a link flapped |
| P162 | Held in part | It holds while an archiver runs and can see that the clocks differ |
| The older promises of money, refusals, reads and settling | Held | As far as runs 408 to 410 play them |
| All others | Not checked at these commits | Some held in the hour before, as listed below. The [known issues](../docs/known-issues.md) list the breaches that are known |

## The runs

Every node was its own process. Each run had four cores of a busy machine for all of its nodes, the archiver, the recorders and the delay line, so its timings are rough. No seed was repeated.
The ballast was 3,000 redemptions a second, so **these runs say nothing of heavy load**.

| Commit | `testing/blackbox/run --lab` | Calls | Faults | Wrong | Late |
|---|---|--:|--:|---|--:|
| `654d4914` | `--seed 408 --nodes 1 --billing 6 --holds 8 --reuse --rate 6 --recorders 1 --duration 80 --faults cuts,long_cut,wrong_clocks,delay_step,pause_all` | 31,629 | 17 | None | 37 |
| `654d4914` | `--seed 409 --sites iad,fra --billing 6 --holds 4 --rate 10 --recorders 1 --duration 110 --faults kill_each_leader,stuttering_leader,pause_follower,rolling_restart,old_disks,empty_disks,isolate` | 30,940 | 15 | None | 15 |
| `874e395d` | `--seed 410 --sites iad --ballast 3000 --billing 5 --rate 10 --recorders 1 --duration 90 --faults kill_each_leader,stuttering_leader,empty_disks,old_disks,pause_follower` | 17,008 | 16 | None | 5 |
| `874e395d` | `--seed 411 --nodes 1 --billing 6 --recorders 0 --duration 24 --lose sin --cut-first --faults isolate,flap` | 11,696 | 9 | None | 4 |

## The spots

At `654d4914`, `refunds_meet_a_stewards_fence` is **broken**. These hold: `paused_node_undoes_a_far_freeze`, `expiry_with_a_fast_clock`, `paused_node_captures_after_a_404`, `capture_after_a_404` and `refusal_counts_a_released_hold`.
So does `refund_of_a_fenced_sites_charge`, but its third case depends on timing.

These held at commits of the hour before, and were not played again:

- **Billing:** `billing_inputs`, `billing_commands`, `paused_node_undoes_a_freeze`, `freeze_orders_cross_in_a_cut`, `frozen_overtakes_an_attempt` and `paused_node_redeems_after_frozen`.
- **The archive:** `export_and_import`, `purchases_expire_once` and `low_balance_alerts`.
- **The libraries:** `libraries_fail_over`, which leaves out TypeScript.
- **The sliced duplicate index (P161):** two runs on two sites of nine nodes.

`git show 25a7267b:testing/blackbox/RESULTS.md` has the check before this one, which played the spots about disks, lost sites and security.
