# A refused drain or move was carried out in most parts

**Who found it.** A tester of release 1.1, on real processes. A review had noted that an order could stay half done.

**How it showed.** An heir blocked one payment's ID, which lies in one part. `escrow retire --drain` exited with 2, but the other three parts had begun the drain, and 16 of 24 accounts were `unavailable` with no alarm. After a move that was refused in the same way and a second fence, `escrow reopen` could never finish.

**Cause.** Every part got the order at once, and the gravest answer was reported. `reopen` knew one heir for each steward, and took a part that had nothing to reopen for a refusal.

**Fix.** See [the design](orders-to-every-part.md). Besides that:

- `reopen` goes to every heir, passes over parts that are open, and prints its table after any failure.
- An archiver's release is refused only if no part knows the name.
- A fence is refused if any part still reaches the site. Before, a team without a route could take it alone.
- A part that has left answers a repeated `leave` from its replica, since it decides nothing once it is told of its fence.
- An undecided command prints the reason that a node last gave.

**Tests.** `OrdersToPartsTest`, `HalfDoneOrdersTest` and `ReopenCommandTest.aPaymentInAPartThatIsOpenDoesNotStopTheCommand`.
