# The last site stopped serving when another joined

**Who found it.** A tester of release 1.0, on real processes.

**How it showed.** iad was drained, and the only other site was lost and fenced. iad served again, and said `not_retiring`. When a replacement joined, iad went back to retiring, and no command could undo that.

**Cause.** Configurations merge by union, so an order to retire could never be withdrawn. It was only hidden while every member had one.

**Fix.** Under version 12, a site whose members are all retiring clears the orders and counts a *reprieve*. A merge keeps only the orders of the side with more reprieves, or of both if they are equal, so it still does not depend on the order of the news.
Clearing the bits alone would not do, since any older header would bring them back. A bit for each reprieved site would not do either, since that site could never be drained again.

**Cost.** The count is encoded above the retiring sites' bits, so no byte changes before the first reprieve. Redemptions are not touched. A site that has gone back to retiring under version 11 stays so.

**Test.** `ChangesInTurnTest.aDrainedSiteThatWasLeftAloneServesUntilItIsDrainedAgain` fails without the fix, with the loss under either version.
