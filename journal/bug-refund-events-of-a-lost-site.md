# A refund that a lost site owes can have no event, or two

**Who found it.** Seeds 92002860, 92005242 and 92003724 of `escrow simulate --mixed`, which still fail.

**How it shows.** After a fence, an account's events came to 67 and to 2 units less than the lost site's own events can explain. In the third seed they came to 101 more. The `write_off` events were right.

**The causes,** from traces of `RefundDebts.enter`. The *recorder*, which is usually the steward, adds a `refund` event whenever its record of a fenced site's debt rises.

- An order is recorded before the fence, and never reaches its payer. The write-off includes those units, but no site has had their event. In the first two seeds such orders were for exactly the missing units.
- The account moves while an order is on its way. The old recorder takes it before the move and the new one after it, so both add an event.

**The fix.** None has been tried. For the first, the survivors cannot tell which orders the lost site had applied, and so had listed. The second might be cured if each statement named the one site that is to list it.

**Tests.** `WriteOffEventsTest.aRefundThatItsPayerNeverGotHasAnEvent` and `.aRefundThatAMoveOvertakesHasOneEvent` are expected to fail.
