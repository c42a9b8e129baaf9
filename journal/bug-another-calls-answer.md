# A purchase was given another account's `insufficient`

**Who found it.** One tester by reading, and a second on real processes of release 1.1.0.

**How it showed.** A purchase counted, and was told 402. It took two changes of leader and a move.

**Cause.** A new leader keeps the answers to what its predecessor had parked, by ticket, for the attempts that will be sent to it again. An attempt also takes its ticket along when its account gets a new steward. Every site counts tickets from the same start.

**Fix.** Outside `PendingReplies` a ticket has its site in its top bits. A site and a ticket name one request of one log for ever, so that is as sure as comparing requests. Comparing them would have needed the ledger to hand over the request with every answer.

It needs no version, since only the deciding leader reads a ticket. While a site has leaders of both releases in turn, one does not know the other's tickets, and decides the copy as any retry.

The first version marked every ticket, and CI found what that cost. In `RetriedOverloadTest`'s flood at sites of twenty, the nodes read 23,407 calls where they had read 17,465, against a limit of 20,000. More were also decided in time, so the longer tickets probably only tipped a sensitive balance. An own ID's redemption never leaves its site, so its ticket now has no mark. A minted one's has, since it comes home if its site is fenced.

**Cost.** Up to eight more bytes in the news that any other call is parked.

**Test.** `TicketsAfterAMoveTest`.
