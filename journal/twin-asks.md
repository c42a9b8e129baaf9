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

## The loser's answer was late

A loser waited for the grant to reach the winner, for the charge to come back, and for the replay to leave. That is four hops, or five with a gathering, and it took 500 to 680 ms between far sites. It was [the one cause of lateness that the rebuilt ledger had added](lateness-by-cause.md).

| Option | Verdict |
|---|---|
| Share the grant, as the old ledger did | The loser would say yes for units that the winner may still decline (argued) |
| Grant both, and void one | [Measured before](duplicate-grants.md): the duplicate's units hold up every other request. The last units cannot be granted twice anyway |
| Grant the twin that is nearer the steward | Built ([the patch](twin-asks-nearest.patch)). It cured one of ten seeds, and made another's answer 150 ms later. Traces showed why: the first twin has mostly been granted before the second arrives |
| The winner sends its charge to every site whose barrier named the account | It needs no word from the steward, but a hot account would cost eleven messages for each grant (argued) |
| **The steward refers the twin to the winner** | Chosen. Of the same ten seeds, seven had no late answer of this kind left |

The steward sends the winner a `Replay` that names the twin's site and ticket. It follows the grant in the same lane, so the charge exists when it arrives, and the winner keeps no state. The winner fills in its record and passes the message on.
The twin's site replays it and withdraws its ask. The twin also waits on at the steward, so nothing changes if the winner has declined or the message is slow.

**A mistake.** At first the steward still granted a twin whose 460 ms had run out, just before its withdrawal came. The site declined that grant, and so had to discard the next refusals, which might have counted it.
Seed 154 then had three `unavailable`s with no fault near, and seed 164 with operations had one. A referred claim now waits twice as long for a grant of its own.

A bound ask has promised a charge of its own amount, on which another request's refusal may rest. So a winner's charge of another amount does not end it, and that `id_reused` still takes the long way.
The rule passed 20,000 games of the model, in which 8,768 asks were answered so.
