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
A retry that was sent before the news had crossed, which takes up to 170 ms, was still told `cut_off`. Neither call has time for a round trip, so the two share that time between them (`TopUpDelays`).
At first each waited for its share of the *usual* delay, and a lost packet or added delay still gave the wrong answer.

**Fix.** Each packet to a partitioned site carries a *notice*: how long the sender's urgent lane is, and for how long it will acknowledge no other top-up (`Notices`). That time is the measured way, less 55 ms.
A refusal is repeated only once every site in reach has so covered the moment of the retry, and its ledger has taken that much of each lane. Otherwise the retry is told `unavailable`.

A notice is dated by the packet that it echoes. It counts only for calls that came 20 ms before it, and not at all if its round trip seems too short.
So a machine that was suspended with both of its clocks repeats no refusal, kept or [leased](far-refusals.md), until it has made a new round trip.

**Tests.** In `WaitingInAPartitionTest`, `norWhenTheNewsOfTheTopUpIsDelayed`, `underALastingDelay…`, `aRefusalIsNotRepeatedWhileTheNewsOfATopUpIsLost` and `aLeasedRefusalIsNotRepeatedAfterASuspensionAndATopUp` failed before.

**Why this fix was once held back.** With it, the steward's disks filled for good in `TightDisksTest.aFullStewardOutlastsALongCutAndThenForgetsItsIds`. We traced that run, and notices play no part in it.
After the heal the steward is at the last level of shortage, and takes another site's backlog at about 4 KB a second, in order to reach the message that lets it forget IDs. It had 130 KB above its reserve, and used them up after 32 s, when its log stopped.
That is [the fault of a full steward](bug-full-steward-stops.md), and the test passes by so little that any change of timing can tip it.

## A top-up that was never announced
An independent attempt to break the first fix found that a seller announced its top-ups only once it had itself noticed the partition. Reading on from there, we found four more ways to miss one.

| Case | Fix |
|---|---|
| The seller notices the cut last, or never | A partitioned site subscribes at every site in reach (`Subscriptions`), and a seller gives it notices only once it has nothing untold |
| The top-up comes before the subscription | The seller names the accounts of its last 3 s of top-ups, at most 256, and says how far back that goes. No older refusal is repeated |
| The seller took the subscriber for cut off | It says so once that is over, which ends all kept refusals |
| The news reaches the asker before its attempt, and the steward after it | A purchase that the steward is slow to hear of is announced again |
| The seller withholds the units from a borrower, since no witness has them yet | It announces them with its reply |

**Tests.** `RefusalsTest.aKeptRefusalEndsWithATopUpAtASiteThatNoticesTheCutLast` and the four after it, and `WaitingInAPartitionTest.aRefusalEndsWithATopUpThatTheStewardHeardOfLast` and the one after it, failed before.

## Refusals that outlived their cause
An independent tester found three more on real processes, none of which needed a race.

| Case | Fix |
|---|---|
| One cut heals while another site stays down. The refusal was repeated, for up to a minute | Any heal ends all kept refusals, at the site that sees it and at its subscribers |
| The customer tops up between two partitions | The same |
| The retry is for fewer units, which are in reach | A refusal holds for fewer units only if they are more than it found in reach |

`RefusalsTest.aKeptRefusalEndsWithAHealThatLeavesAPartition`, `.andWithOneBetweenTwoPartitions` and `.aKeptRefusalIsNotGivenToARetryForUnitsThatAreInReach` failed before.

**An independent attempt to break it** ran 360 stories on four real sites in a cut, under added delays and lost packets: a refusal, then a top-up or fewer units, then a retry. No retry for fewer units was refused, nor one after a neighbour's short silence. Heals were only read, and the changed tests are as strict as before.
But 5 of 248 retries after a top-up were told `cut_off`, all in runs where one of the two stewards was cut off. That needs no kept refusal: a new ID got it in 6 of 24 tries when the purchase had been forwarded and a third site spent it, and in none of 48 others. By reading, the forwarder says yes while the seller still withholds the units from borrowers (`Ledger.lend`).

## A top-up as the cut is declared
An independent tester topped up about a second into a plain cut. Three seconds later the retry of a request that the cut had interrupted was still told `cut_off`, for 20 of 180 accounts.
Its refusal was dated at the end of the round of borrowing, though it rested on replies from earlier in that round. So a top-up in between was in neither.

It is now dated from the attempt's beginning, like any other (`Borrowing.Withdrawn`). `RefusalsTest.theRetryOfAnAskThatACutEndedIsNotRefusedIfATopUpCameWhileItsRoundWasOpen` failed before. The checkpoint has changed, and such a retry can need one more round.

**An independent attempt to break it** reran the first case on real processes, where none of 180 retries was told `cut_off`. Beyond that it only read the change, and found nothing.

## What all this costs
Four new messages, a few bytes in each packet of a partition, and a changed checkpoint. A repeated refusal waits for up to about 100 ms, and a purchase's yes for up to 115 ms and any added delay.
While a site in reach is silent, no refusal is repeated. A retry is `unavailable` once more after any heal, or if a top-up is counted twice.
Delayed news and suspensions were run only in the simulator. A notice assumes that no packet is much quicker than the cluster file says, and that a seller's new leader meets no added delay in its first moments.
