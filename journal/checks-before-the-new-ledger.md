# The independent checks before the new ledger

`git show d183e898:testing/blackbox/RESULTS.md` has the last of these records in full. They judged 124 promises.

| Promises | Held | Held in part | Broken | Known to break | Not checked | Withdrawn |
|---|--:|--:|--:|--:|--:|--:|
| At `07b9ba7` | 77 | 9 | 30 | | 7 | 1 |
| At `b07c6d5` | 91 | 10 | 13 | | 9 | 1 |
| At `ac4fefd` | 89 | 10 | 15 | | 9 | 1 |
| At `d763660c` | 52 | 10 | 17 | 37 | 7 | 1 |
| At `dde8ba45` | 63 | 8 | 12 | 33 | 7 | 1 |
| At `3ec68f80` to `dbe45acc` | 61 | 8 | 12 | 35 | 7 | 1 |

*Broken* means that the check saw a breach. *Known to break* means that it saw none, but the README listed one. The first three checks counted most of those as held.

The last check made 11 runs of 315,000 calls and 222 faults, and played all 54 spots. Its only wrong answers were about purchases and IDs that a destroyed site alone had known.
Five spots were broken: `cut_without_udp`, `one_dead_one_restarted`, `site_loses_power_in_a_cut`, `cut_off_purchase_after_a_fence` and `new_purchase_after_a_fence`.
Twice, `escrow fence` refused a site that had been killed in a cut, just after the heal. At `d763660c`, 64 answers in run 42005 took 0.5 to 1.8 s, until about 6 s after a steward's leader was killed.

## Overload

`testing/tools/overload pause` is the case that first showed [the steward's collapse](bug-steward-collapse.md), and no part of `testing/blackbox/`.
Twelve sites ask for an empty account 60,000 times a second, and its steward pauses for 0.6 s.

| Commit | Result | What happened |
|---|---|---|
| `d763660c` | **Passed** | One run, on six cores of a busy machine. It had 603,481 verdicts in the 10 s before the pause, and 492,427 from 20 to 30 s after it, where half of 600,120 are enough. Nobody was told `cut_off`, and the books were exact 6.8 s after the load stopped. **But service had not fully returned:** about 640,000 calls ended `unavailable` or `overloaded`, from 10 s after the pause until after the load had stopped |
| `72cbd693` | **Failed** | On a busy machine. No more was recorded |
| `614e70a` | Passed | Run by the author of the fixes |
| `ac4fefd` | **Failed** | After the pause none was told `insufficient` until the load had stopped. A second run was **void**, because other work took some of its cores |

## A leader that wakes in a cut

In run 64104, at `dde8ba45`, fra was cut off as sin's leader was paused for 3.3 s. By then sin and iad both said `cut_off`. For about 0.9 s after the former leader woke, four requests at those two sites were `unavailable` again, through their retries. No answer was wrong.
That is how [an earlier bug](bug-woken-leader-lifts-a-cut.md) showed. Its [likely cause](bug-woken-leader-lifts-a-cut.md#it-came-back) was found later. Run 86007 drew from the same scenes, and did not show it.
