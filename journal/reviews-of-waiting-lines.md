# Reviews of waiting lines

The closing audit overloaded a steward: see [checking-the-new-ledger.md](checking-the-new-ledger.md). The overload is now smaller, but it is not cured.

## The cause
A steward reviewed each waiting line in full at every tick, and at every index report once its barrier had been passed. So a steward that fell behind had more lines, and fell further behind. During the audit, `Steward.flush` had 955 of the 1,472 samples that the three busiest nodes spent in the ledger.

## The changes
1. A claim waits for reports only if it exceeds the lowest ceiling that a report could bring. One that waits only for rights is left alone.
2. A report skips a line that has nothing to pay, if the index has reached none of the claims that could be refused.
3. A tick skips such a line too, unless a claim is overdue or a barrier is to be sent.

In `StewardReviewsTest`, the first and the second each take their own case from 20 reviews to none, and leave the other's at 20. They were not timed apart.

The rules for a grant and for a refusal are unchanged. A skipped review notes no past ceiling, so a claim that meets a top-up while it waits may be refused later, or be paid (argued).

## Measurements
The runs were `escrow bench` with 20,000 accounts and 1,500 redemptions a second for 10 s. Three sites of three nodes shared four cores, without the optimising compiler. The machine was busy with other work, unrelated commits came between the builds, and each row is one run, so the figures are rough. The samples are those of all nine nodes during the audit.

| Changes | In `Steward.flush` | In the ledger | The audit took | Late | Unsettled |
|---|--:|--:|--:|--:|--:|
| None | 955 | 2,091 | 16 s | 65,538 | 789 |
| 1 and 2 | not recorded | not recorded | 15 s | 38,050 | 66 |
| 1 and 2 | 734 | 1,751 | 14 s | 47,069 | 0 |
| All three | 540 | 1,444 | 11 s | 34,577 | 0 |

## Wrong guesses, and what is left
- `Reads.flush` was a suspect, but it had only 78 samples before and 126 after. It still visits every waiting read in each entry.
- Reports were thought to cause nearly all of the reviews, but skipping those saved only a quarter of the samples.
- Reviews are still over a third of the ledger's work. What causes the remaining ones was not counted. A review may build its `InsufficiencyProof` two or three times, and a report still makes a short check of each waiting line.
