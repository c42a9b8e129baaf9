# Bug: one odd date, or one long name, halted a node

Status: fixed.

**Found by** a tester, who put extreme values into the fields of gRPC.

**How it showed.** A call on `Exchange` that was dated just under 2^63 ns back was never answered, and about 210 s later its node halted. A token for one account was enough. And `Feed.SumAccounts` with a name of 496 characters halted a node at once.

**Cause.** Both values reached the loop unchecked, where any exception halts the node. The date's deadline wrapped round to 292 years ahead, so the node tried the call until the number of its try overflowed. The name overran the 512 bytes of `Fingerprints`. `ListenerFuzzTest` had seen neither, since its node is a script with no loop to halt.

**Fix.** `CallBatches.ageNanos` is now the one reader of the date, and believes no more than a day. With a deadline at most 60 s ahead a call has at most 300 tries of the 1,024 that its number can hold, so no second bound was added. `SumAccounts` checks its names as every other call does.

**The search for others.** `EveryFieldTest` runs a real node, undivided and divided. It fills every field of every gRPC method from the descriptors, and of every HTTP operation from `openapi.yaml`, with mostly usual and some extreme values, and also damages the HTTP requests' bytes. On the old code it found the long name, and nothing else. It did not find the date, whose window is as narrow as the time that a call takes to reach the loop, so that has a test of its own.

**Cost.** None.

**Tests.** `BatchesTest.noDateIsSoOldThatItsDeadlineWrapsRoundToTheFuture` and `EveryFieldTest`.
