# What the independent check found in refunds, freezes, feeds and the archive

Status: current.

Refunds, withdrawals, freezes, the feed, the archiver, the sliced duplicate index and instant failover landed within 90 minutes, each tested only by its author.
A tester who wrote none of them listed [promises P144 to P163](../testing/blackbox/PROMISES.md#billing-the-archive-and-failover) from the documents, taught the black-box check the new calls, and ran it on real processes.

## A stale freeze

The contract says that no earlier call undoes a complete freeze. The ledger keeps that for calls that are in a log, with two rounds and a version. A call that waits at a paused node is in no log yet.
In run 403 a freeze timed out at a paused follower. Its caller retried, and later unfroze the account. The follower then woke, and froze the account at every site for good.
`spot paused_node_undoes_a_freeze` plays the worse half, in which an account that was frozen for a chargeback spends everything. Redemptions have had a rule for stale attempts since [the same bug](bug-charged-after-hanging-up.md) was found in them.
Freezes now have that rule too: a call carries its age, and is turned back if the opposite order has been applied since.

## Refunds that a fence loses

The contract says that what is due at a fenced site goes into its write-off. `spot refund_of_a_fenced_sites_charge` has three cases, in each of which a refund was acknowledged and was then neither paid nor written off.

| Case | Found by | Now |
|---|---|---|
| The called site only knows of the charge, and its payer is down | Reading the code after the next case | Cured: the refund is `unavailable` |
| After the fence, a survivor had paid for a part of the charge | A grid of 18 cases, in `spot refunds_meet_a_payers_fence` | Cured: the refund is `expired` |
| A survivor refunds its own duplicate, whose void then takes the refund back | Run 402 | Open |

The tester proposed that a refund be acknowledged only once its units are back, and took that for the whole cure. The random run then showed the third case, in which they had been back.
The same run lost refunds that only the destroyed site knew of, since it had been cut off. Those are [beyond the fault model](../docs/guarantees.md#the-fault-model-for-whole-sites), like its purchases, and are reported apart.

## A close that waits needlessly

[A second reader had found](reading-the-tests-after-holds.md#the-black-box-check) that the judge of holds let any close wait for the steward, where the contract allows that only once the account has run short. The judge now works out from the callers' requests when that can first have been.
It at once found captures that were `unavailable` as a cut began, on accounts that had refused nobody. A site declares its holds whenever it asks for rights, and a declared hold's close waits.
In `spot close_on_an_ample_account`, a capture took 380 ms over a slow link, with two thirds of the balance available.

The judge's other gap is mended too: a lookup's 404 while the ID's hold is open now fails the audit and both spots. The service never gave one.
