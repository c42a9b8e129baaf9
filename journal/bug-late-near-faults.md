# Some right answers are late near faults

These are open. No cure has been tried.

**After a fence, far from the heir.** For a retention period the heir [asks every member about an own ID](bug-ids-after-a-stewards-fence.md) before it says `insufficient`.
A far site's refusal then takes two round trips: 678 ms between gru and sin in the simulator, and 500 to 721 ms in [an independent check](../check/RESULTS.md). That check saw late refusals of minted IDs too, which we have not traced.
The heir could leave out the asker, whose ask already shows that it has not paid. `LateAfterFaultsTest.aSiteFarFromTheHeirIsRefusedInTimeAfterAFence` shows it.

**Near cuts, heals and changes of leader.** The same check saw answers of up to 304 ms as a cut began, where 200 are allowed, and `unavailable` after up to 714 ms as a link healed, where 500 are.
`./escrow simulate --seeds 170 --strict` finds an answer that is late for no proven limit in 13 seeds. `LateAfterFaultsTest.noAnswerIsLateNearFaultsForAnUnexplainedReason` runs six of them.
We have not shown that they have the same causes as the real ones.
