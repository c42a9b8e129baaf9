# A kept `cut_off` was repeated after a top-up

**How it showed.** In a partition, a refusal that comes too late is [kept for the retry](racers.md#saying-no-within-200-ms). If the customer then topped up at another site in reach, the retry was still told `cut_off`.

**Cause.** The site checked a kept refusal only against its own rights, and never heard of the purchase.

**Fix.** In a partition, a site that credits a purchase tells every site that is not cut off (`ToppedUp`). A refusal says how many units were lacking, and is not repeated once the top-ups since its attempt began could make up for them (`LateRefusals`).

**Tests.** `WaitingInAPartitionTest` has the top-up at the steward, at a holder, and with the steward cut off. All three failed before. Another case has top-ups that are too small.

**Cost.** One message to each site for each purchase during a partition. After a top-up the retry fetches again, so at a far site it is `unavailable` once more, and again for as long as other requests take each top-up first.
That made 9 attempts late in three of seeds 1 to 130 (62, 66 and 93).

**What went wrong first.** Any top-up ended the refusal. A trickle of small ones could then keep a large request undecided for the whole partition.

**An independent attempt to break it** read the fix and found nothing. It did not measure the announcements under load.

**What is left.** A retry that is sent before the news of the top-up has crossed, which takes up to 170 ms, can still be told `cut_off`. To close that gap, the purchase or the retry would have to wait for a round trip, where promise 5 allows each 200 ms.
`WaitingInAPartitionTest.aKeptRefusalIsNotRepeatedRightAfterAFarTopUp` shows it, and is expected to fail.
