# `escrow reopen` took an empty file of payments

**Who found it.** A tester, on real processes of release 1.1.0.

**How it showed.** A failed query left an empty file. The command said that 0 of 0 payments did not match, reopened the accounts and exited with 0. A rerun with the right file blocked nothing, a payment's retry was credited again, and 1,300 units were redeemed of 1,003.

**Cause.** The command took the file for whole, and a reopening cannot be undone. An empty file is only the plainest case. A query that ends early, or an export that stops at its first page, leaves out the newest payments, and those are the ones that the lost site alone can have known.

**Fix.** Nothing is blocked or reopened without `--count N`, the number of payments in the operator's books, and a file with any other number is refused. A steward that had none takes `--count 0`.
The command also looks before it blocks, and refuses a file of which the heir has credited nothing, as when it has the wrong column of IDs. `--all-unknown` overrides that.

| Option (argued) | Why it lost |
|---|---|
| Refuse only a file with no payments | It misses every truncation but one |
| Require a line break at the end | It misses a file that ends between two lines, and refuses many whole ones |
| Have the heir list its purchases, and require each in the file | It was our first choice, since it asks nothing of the operator. But a file in order of time can have every known purchase and lack just the unknown ones |
| Let a rerun block IDs after the reopening | A payment system's retry comes before anybody has noticed |
| Make the count optional | The default would stay unsafe |

**Cost.** A script that reopens must add the option. A count that is taken from the file itself proves nothing, and the command cannot tell. A foreign file costs one more read of each payment.

**Tests.** `ReopenCommandTest.aFileThatLacksSomeOfThePaymentsChangesNothing` and the two after it. The tester's scene, with the count added, blocks the payment at its second run.
