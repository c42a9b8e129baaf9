# The step to format 6 forgot the lasting part of a write-off

**Who found it.** A tester, with release 1.1.0's archiver and then this one.

**How it showed.** A fence wrote off 997 units, of which 500 were of an expiring purchase, and 400 of those had been spent. After the upgrade the operator credited 597. Then 500 units expired where 100 were left.

**Cause.** The step took the uncredited loss to be the 500 that format 5 had moved out of the lots. So the credit went to the lots first.

**Fix.** It takes all the account's write-offs, from `site_sums`.

**Cost.** That is an upper bound, since format 5 has no sum of credits. If an account was credited before its lots were last stored, or had another write-off after that, some credited units may not expire. The exact figure needs the account's events, which may have been deleted, and reading them was not tried.

**Test.** `Format5Test.aCreditOfTheLastingPartOfAWriteOffGivesTheLotsNothing`. The cost is `aWriteOffThatWasCreditedLongAgoHoldsNoUnitsBack`, which is expected to fail.
