# A flood of refusals ends a plain caller's wait on the same account

**Who found it.** It was listed as a limit of [the rule for overtaken attempts](only-the-caller-revives.md).

**How it shows.** In the simulator, 24,000 lookups a second on one account end its caller's wait of a minute as `unavailable`. The same flood on other accounts does not.

**Cause.** A site keeps 65,536 refusals and lookups. One that it drops counts against every older attempt of its account, since it may have been of that ID. A plain caller cannot be asked whether it still waits.

**Status.** It is open. Two cures were weighed on paper, and none was built.

- Grouping the dropped refusals by ID as well only puts the end off, since that flood reaches most of 65,536 groups within three more seconds.
- Each try that was not stale could date the next one, so that a wait needs only the last moment's refusals. That changes what a date promises across sites and changes of leader, so it needs the model first.

**Test.** `WaitingInAPartitionTest.aPlainCallersLongWaitOutlastsAFloodOfItsOwnAccount` is expected to fail.
