# A minority that was restored from old images spent its rights again

**How it showed.** A site grew from 3 nodes to 7. The first three went back to images with the old cluster file, reached nobody newer, and said yes to 297 units after all 900 had been spent.

**Cause.** They were the whole site by their own files and logs. They saw exactly what a site of three sees when it restarts in a cut, and that site must serve.

**Fix.** The state is made unreachable, since it cannot be recognised (`Membership`).

- The log remembers every *roll*: a set of nodes that a roll call would have accepted. An even roll can spare one node.
- The leader logs a cluster file's list as the *goal* before it changes any member. It refuses a goal that contains a roll as a minority, and the nodes raise an alarm that says which nodes to retire.
- A roll call awaits the logged goal as well as the file's list. The lists on the way to a goal therefore cannot start by themselves, even with an old file.
- A member that was down during an edit answers an old roll call just as a restored one does. So the site grows only while enough of each roll's nodes have synced the goal.

Two cases that peers could have caught are caught now. Nodes dial their site's retired nodes too, so that those hear of its size. And a node believes a report of sizes from a peer whose certificate
was issued later than the one that it lists, so that new keys at the gateways do not hide them. A revoked certificate is older than its replacement, and is still not believed.

**What remains.** A retired machine that runs on its old data can complete an old roll. That can be prevented only if no site ever restarts by itself without outside contact, or no site ever replaces most of its nodes:
the old site's machines have the same disks and hear the same silence in both cases. Making every such restart wait for an operator would stop each cut-off site, and each cluster of one site, at every loss of power.
The guide says to erase a retired machine's data and images. Peers also fail to warn such machines if the site has only taken back retired nodes, since its list is then no longer than theirs.
`OldImagesTest.norDoesItStartWithTheHelpOfARetiredMachine` and `check/spot old_images_with_a_retired_machine` show the first case.

**An option that lost.** Treating every list on the way as a roll needs no logged goal, but a site of one could then never grow, and a site of three only by retiring its newcomers in turn.

**Tests.** `OldImagesTest` fails without the refusal, without the wait for nodes that are down, and without the goal in the roll call. `MembersStorm` ends by starting a restored minority alone.
`PeerNetworkTest` has a case for each of the two reports, which fails without it.

**Cost.** A site can at most double without retiring a node: 3 to 6, and 20 to 38. From 20 to 60 it must retire two of the 20. A site of 3 grows to 5 only while all three are up.
If the site loses power after it has logged a goal, retiring an absent newcomer in the file no longer ends the wait; `declare-lost` does.
Each node dials each retired node of its site once a second. The log's entries, checkpoints and messages change, so both of their versions rise.

**Rerun.** On real processes, `OldImagesAloneIT`, `OldImagesIT` and the spots `old_images`, `old_images_stop_at_the_heal` and `site_restarts_in_a_cut` pass.
The first and third now follow the alarm before they restore a minority of the members, since the site refuses their original edits.

**An independent attempt to break it** found that taking a retired founder back, at the same size, skipped the wait for members that had missed the growth. Two restored nodes of five and the one that was down could then have completed the founders' roll.
That edit now waits too (`OldImagesTest.aFounderIsNotTakenBackWhileAnotherHasMissedTheGrowth`, which fails without the wait).
The argument about retired machines holds for designs that do not trust clocks. One that did could let a site restart alone only while its log is younger than some hours, and make large edits wait for longer than that.
Every longer outage of a cut-off site would then need an operator, and a restored clock would defeat it. That is not built.
