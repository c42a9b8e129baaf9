# An oracle for expiry and credits

Status: current.

**The problem.** Testers found nine wrong balances in expiry and credits, some with no fault, though a property test had played thousands of histories. That test compares `LotReplay` with `WholeReplay`, which calls `LotReplay`. So it proves only that checkpoints change nothing. It never ran the expirer, and its events had no witnesses and no reused IDs.

**The decision.** `ExpiryOracle` is told of an account's calls by their true times, and sees no event. It gives the lasting units L that must be left once everything has expired. `MoneyStoriesTest` has real archives, the real expirer's steps, the reconciler's booking and `LostSpending` work on five fake sites. Its stories have witnesses, dated holds, retries with other units, IDs that are used again after 40 days, and a customer's call before any of the expirer's. A seed's bits add wrong clocks, gaps, a retirement with two fences, a second archiver, [a migration by an earlier release, and gaps in the midst of a cut](spending-by-site.md).

- Under every fault, at least L remain.
- With right clocks, and no duplicate, lost event or uncredited write-off, at most L remain, plus what was captured of holds that were open as units came or expired.
- A credit leaves out exactly the lost sites' unpaid spending. Lost events excuse an account only if it had retries, or if a lost site's own feed had a gap and further events were lost at a fence.

**What it found.** On release 1.1.0, five of the six seeds that CI plays failed. Seed 0, which has no fault, had 1 short account and 13 with too much, of 100. Seed 4 had short, unexpired and miscredited ones.
After the planned fixes it found three things that no tester had:

- [A second fence hid the first one's retries.](bug-credit-paid-for-a-retry.md)
- [A restored purchase hid the spending of expired units,](bug-restored-purchase-hid-late-spending.md) in 1 of the 10,000 stories of seeds 1000 to 1099. With that fixed, seeds 2000 to 2099 passed.
- From a write-off until its adjustment, the archive has unheard spending twice, so its balance is too low. A purchase in that second or two is cut down to that balance, and so much of it lasts. It showed in 6 of 4,800 stories. Counting the adjustment early would cure it, but a lost site's fast clock could then hide late spending, and an expiry would take paid units. So the doubt goes to the customer, and the upper bound allows for that spending on accounts that had a purchase in that time. At first any event earned that allowance, which a review found too generous.

**Wrong guesses.** Two failures were the test's own. Its steward stated no refunds of fenced sites, so the archive rightly took them back, and it returned duplicates 40 days late.

**What it does not judge.** With wrong clocks, no account is held to the upper bound. With gaps, only an account that lost no event is, and seed 6 has none. So those seeds would not notice units that fail to expire. The other seeds leave out accounts with retries or an uncredited write-off: seeds 0, 4 and 12 hold 76, 43 and 47 of their 100 accounts to the bound. The test demands at least 50 of such a seed, or 25 if it loses sites.

**What it does not cover.** The fake cluster has one part, no rewinds, no deleted days, no voided charges and no holds at a lost site. `Reconciler.step` and `Expirer.step` themselves run only in the tests on real processes.
