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

To be right under any delay, one of the two calls must hear from the other's site, which takes up to 338 ms. If it is the retry, it can never be refused in time. So it would have to be the purchase, by [a lease](far-refusals.md) from every site in reach.
The contract allows that, but each top-up that follows a refusal would then be `unavailable` at first, where `aRefusalThatCameTooLateIsNotRepeatedAfterATopUpElsewhere` requires a yes within 200 ms. We have not built it.
