# A kept `cut_off` was repeated after a top-up

**How it showed.** In a partition, a refusal that comes too late is [kept for the retry](racers.md#saying-no-within-200-ms). If the customer then topped up at another site in reach, the retry was still told `cut_off`.

**Cause.** The site checked a kept refusal only against its own rights, and never heard of the purchase.

**Fix.** In a partition, a site that credits a purchase tells every site that is not cut off (`ToppedUp`). A refusal says how many units were lacking, and is not repeated once the top-ups since its attempt began could make up for them (`LateRefusals`).

**Tests.** `WaitingInAPartitionTest` has the top-up at the steward, at a holder, and with the steward cut off. All three failed before. Another case has top-ups that are too small.

**Cost.** One message to each site for each purchase during a partition. After a top-up the retry fetches again, so at a far site it is `unavailable` once more, and again for as long as other requests take each top-up first.
That made 9 attempts late in three of seeds 1 to 130 (62, 66 and 93).

**What went wrong first.** Any top-up ended the refusal. A trickle of small ones could then keep a large request undecided for the whole partition.

**An independent attempt to break it** read the fix and found nothing. It did not measure the announcements under load.

## A retry that outran the news
A retry that was sent before the news had crossed, which takes up to 170 ms, was still told `cut_off`. Now the two calls share that time between them (`TopUpDelays`).
The leader holds a repeated refusal for up to 100 ms, and gives it only if it still holds then. A purchase's yes waits for the rest of the way to the farthest site in reach, and 30 ms more.

`WaitingInAPartitionTest.aKeptRefusalIsNotRepeatedRightAfterAFarTopUp` failed before, and `.norRightAfterOneThatANearSiteHasWitnessed` covers the purchase's share.
In a partition a repeated refusal now takes up to 100 ms, and a purchase at least up to 100 ms on `wan-12.json`, most of which it spent on its witness anyway.

## What is left
This rests on the usual delays. If a lost packet or added delay holds the news up, the retry can still be told `cut_off`. `WaitingInAPartitionTest.norWhenTheNewsOfTheTopUpIsDelayed` shows it, and is expected to fail.

To be right under any delay, each call must know how old its news of the other's site is. [A lease](far-refusals.md) from every site in reach would do, but each top-up that follows a refusal would then be `unavailable` at first,
where `aRefusalThatCameTooLateIsNotRepeatedAfterATopUpElsewhere` requires a yes within 200 ms.

**An attempt that is not in this code.** In a partition, each packet between leaders said how long its urgent lane was, and for how long its site would acknowledge no other top-up: the measured way, less 55 ms.
A refusal was repeated only once every site in reach had so covered the moment of the retry. That test then passed unchanged, and so did new ones with lasting delays of up to 250 ms, so the bug is not beyond cure.
But with it the steward's disks filled for good in `TightDisksTest.aFullStewardOutlastsALongCutAndThenForgetsItsIds`. That looks like [a known fault](bug-full-steward-stops.md), but we did not trace it.

**A second case** was found by an independent attempt to break the fix. A seller announces its top-ups only once it has noticed the partition. If another site has noticed it sooner and kept a refusal, a top-up in between does not end that.
`RefusalsTest.aKeptRefusalEndsWithATopUpAtASiteThatNoticesTheCutLast` shows it, and is expected to fail. The steward could pass such purchases on, which we have not built.
