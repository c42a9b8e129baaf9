# `cut_off` for units that a release had freed in reach

**Who found it.** A tester, in recorded load on real processes of release 1.1.0: 8 of 11,661 `cut_off`s that were judged.

**How it showed.** Some site was cut off, which need never have had a unit of the account. A hold at gru was released with a yes, and the next request at fra was told `cut_off`. Half a second later the same call got a yes.

**Cause.** Two rules decided one thing. `insufficient` counts a hold as taken only once it is declared, since any other closes without a word to the steward. `cut_off` counted every hold that had been reported.

A second way led to the same answer. A refusal that is kept for a retry ends when news of freed units arrives, and a purchase's yes waits until that news must have arrived. A close's yes did not wait.

**Fix.** From version 14 `Refusals.mayComeBack` adds the undeclared holds in reach to what the sites may have. The steward already asked for declarations at every ask, also in a partition, so the refusal only waits for replies that were on their way. In the node, the yes of a close or a refund that has freed units waits as a purchase's does. That needs no version.

**Cost.** In a partition, a refusal that only an undeclared hold stands against takes a round trip to that hold's site. A close that frees units which the steward had counted waits for up to the delay that `Notices` have promised. Nothing changes while the sites are connected, but for one map lookup at a close's or a refund's yes.

**Test.** `CutOffInAnyOrderTest` is the first oracle that judges whether a `cut_off` was needed. It cuts off a site that has no units, so the answer must be as true as an `insufficient`. Under the old rule it fails at seed 15. `WaitingInAPartitionTest.aKeptRefusalIsNotRepeatedRightAfterAFarRelease` shows the second way.
