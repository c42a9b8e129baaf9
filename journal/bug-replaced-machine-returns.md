# A replaced machine came back, and voted beside its replacement

**How it showed.** A dead node of three was replaced under its own name. The old machine was mended and booted, both were admitted, and no alarm was raised.
A partition then had a majority on each side, and 200 units of 100 were spent.

**Cause.** Admission proved that a run held all that its node had promised. It assumed that the node's earlier runs were dead.
Keys and addresses cannot stand in for that: peers may hold different files, and a twin may be a clone.

**Fix.** Each node keeps the current run of every node on its disk (`Runs`, a crash vector). A run is admitted only once others have saved it there, by a roll call or in its `Rejoin` entry.
Votes, acknowledgements and answers carry what their sender knows, and a run that any of them shows to be superseded is not counted. Any majority with the old run in it includes a node that knows better.

- A machine yields while the one that counts is heard (`Rivals`), so the two do not take turns. It is not ready, raises an alarm after a second, and takes over some seconds after the other stops.
- A peer stays connected to both machines, since the newer connection used to cut the other off.
- A checkpoint's number includes its source's run, so that no copy mixes two machines' files.

A node that runs on two machines counts among the minority of disks that may be bad. [A site of one node](#a-site-of-one-node) has no such minority.

**A first attempt failed** in even sites, as `TwinStorm` showed in 7 of 500 seeds. Each half of a split site of 6 admitted a twin of one of the other half's nodes, and so had 4.
A roll call that just half of the site vouches for may now do without a quarter of it at most (`Attendance.meetsEveryRollCall`).

**Tests.** `TwinsTest`; `RandomFaultsTest.everyPromiseHoldsWhileTwoMachinesRunAsOneNode`; `PeerNetworkTest.twoMachinesThatRunAsOnePeerAreBothHeardAndBothReached`;
and `testing/models/twins.pml`, which has one twin and leaves out terms and lost disks.

**Rerun** on four real processes with TLS: the old machine was not admitted and raised the alarm, and only one of the two redemptions of 100 was accepted.

**Cost.**
- The log's messages and files have new formats. A roll call's messages grow by up to 9 bytes a node, and an acknowledgement by one byte.
- A roll call waits for one sync on a majority. A node that restarts within 100 ms of being heard waits up to 150 ms more, which only the simulator is fast enough to do.
- In a site of 20 with just 10 nodes that can vote and 6 or more that are silent, restarted nodes wait until some of those return or are declared lost.

**An independent attempt to break it** made both machines count again, by changing the members. A node that was away during the replacement never learned of it if it then copied a checkpoint,
or if a roll call had admitted the new machine. Once the site had shrunk to three, that node and the old machine committed a second history.
Now a `Rejoin` entry with all the leader's runs precedes each change of members, and the offer of a checkpoint carries its source's runs. Each has a case in `TwinsTest` that fails without it.
`ChangingTwinStorm` mixes twins with edits of the members and with nodes that are wrongly declared lost. The cost is one more entry for each change.

**A fast clock on the old machine silenced its replacement's datagrams.** Against replay, a peer opens only datagrams with a higher number than the last, and the numbers come from the sender's clock.
One last number served both machines. Now each process has its own (`Seals`), for a node's 16 that were heard last. Two cases of `SealsTest` show it, and the one that needs no new method failed before. It was not run on real processes.
A process that a peer has not yet heard, and whose clock is behind, is believed once it connects, as after any restart with the clock set back.
The datagrams' version rises to 8. A datagram that a dead process sent last, and that never arrived, can now be delivered once though its successor has been heard.

**An independent attempt to break it** read the numbering of datagrams by process, for restarts of either end and for clocks that step, and found no replay that the old numbering had refused but the one admitted here. It ran nothing.

## A site of one node

A review found that its replacement on an empty disk founded a second site, beside the first machine. That is cured, since [only an operator founds a site](bug-old-images-overspend.md#empty-images).
`OldImagesTest.theReplacementOfASitesOnlyNodeDoesNotFoundASecondSite` failed before.

A replacement with a copy of the data cannot be kept from serving beside the first machine, by any design. Let the first be cut off as the copy starts. It sees just what it sees in any cut, so it must spend its rights.
The copy, the other sites and the operator see just what they would if the machine had lost power and its disk had been moved, so the copy must start, at the latest on the operator's word. Both then spend the same rights.
A lease would only stop the first, against the promise that a cut-off site serves. `OldImagesTest.aCopyOfASitesOnlyNodeDoesNotServeBesideIt` shows it, and is expected to fail.
Other sites also vouched for a copy while they still heard the first machine. We thought that refusing would only put off the copy's start until the first is cut off or restarts, which [was wrong](#a-copy-that-other-sites-can-tell).

**An independent attempt to break it** only read the cure for an empty disk and the argument about a copy, and refuted neither.

## A second reader's cure for a site of one node

A second reader refuted the argument as it is worded. Such a site could hold no rights and forward every call, or seal its data to a key that cannot leave its machine. Neither is built.
The argument stands for a whole clone of a site that must spend in a cut.

## A copy that other sites can tell

**How it showed.** In the simulator a copy of a site's only node started with no operator, since the other sites vouched for it while they were still hearing the first machine.

**Fix.** From version 12, a site gives no word to a site of one node that it has heard serve in the last 140 ms. If that node then echoes a packet from after the question, another machine has served since the asker began, and the asker is told so (`Vouching.answerTo`).
Its data is already old. So that process takes no later word, not even an operator's, and raises an alarm. This answers the objection above, that the copy would only start at the first machine's next silence.

**Cost.** A site's only node that is back within 140 ms of a loss of power asks once more. The answers have a fourth kind.

**Tests.** `CopiedMachinesTest.aCopyOfASitesOnlyNodeDoesNotStartWhileOtherSitesHearTheFirstMachine` and `.norDoesItStartLaterInTheFirstMachinesSilenceOrOnAnOperatorsWord` failed before.
On real processes, a copy at another address served before the fix. After it the copy raised the alarm, did not start when the first was paused, and served once it was restarted in the dead one's place.

**What is left.** A copy still serves if it starts while the first machine is silent to some site that can vouch, or if an operator confirms it before any site has answered. The first machine may then be serving in a cut, as it must.
