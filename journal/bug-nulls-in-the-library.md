# One null stranded other threads' calls

**How it showed.** An independent tester read it in the code, and a test confirmed it. `EscrowClient.attempt` did not validate its call, so a null ID threw on the client's thread.
The calls that other threads had handed in with it were dropped, and their callers waited for ever. `call` threw for a null too, though every outcome is to be a `Reply`.

**The fix.** `Call.problem` calls a null invalid, and also a malformed ID on a call that needs none. `attempt` answers such a call without sending it.
`EscrowClientTest.aNullIsInvalidToo` and `.soIsASingleAttemptAtSuchACall` fail without that. It costs `attempt` one pass over the account and the ID.

**A second report from that tester.** After an undecided attempt, the library reported "the account is full" as `unavailable`, since a door can say `invalid` without a look at the ledger.
But that answer is the ledger's, which would have replayed an ID that had counted. The library now passes it on (`RetrierTest.theLedgersWordThatAnAccountIsFullIsAVerdictOnARetry`).
It knows the answer by its detail, so a node of a release with other words gets the cautious `unavailable` as before.

**An independent attempt to break it** was only by reading the change, and found nothing.
