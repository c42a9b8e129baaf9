# One own ID is asked for at two sites

Status: current.

Claims with one ID are *twins*. The steward grants one, and the others wait to replay its charge ([why](duplicate-grants.md)).

## A wrong refusal

**How it showed.** The executable model used to ignore a report whose watermarks were out of date, while the code takes its matches. Once the model did the same, 4 of 20,000 games ended in a wrong refusal, with no fence in them.
`TwinAsksTest.theSecondAskReplaysThoughNoReplicaHasSeenBothItAndTheCharge` then showed it on real ledgers. No simulator seed had.

**Cause.** Two index replicas each had half of the truth. One had the winner's charge, but lagged behind the log and had not seen the second ask. Its match closed the grant.
The other had compared the second ask, but did not have the charge yet. The ID then had no open grant and no known charge, and a [past ceiling](read-barriers.md#top-ups-during-a-barrier) had counted the grant as spent. So the second caller was told `insufficient` for a job that had just been paid for.

| Option | Verdict (argued) |
|---|---|
| Ignore the matches of a report that moves no watermark | Every replay would wait for all earlier lookups, and a full index could report nothing |
| Drop the past ceilings when a match closes a grant early | Most matches are early, so accounts that live on top-ups would lose their ceilings all the time |
| **A match answers every claim that waits for its ID** | Chosen. A charge is a fact, whichever ask found it. A twin that comes later has only ceilings that no longer count the grant |

With that the model passed 30,000 games. `MATCH_LEAVES_TWINS` plants the fault again.
