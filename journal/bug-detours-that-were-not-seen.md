# Sites that a third connected called each other cut

**How it showed.** With A unable to send to B, and C to A, the three said `cut_off` for as long as that lasted. And two sites said it for a moment when UDP stopped at one, their link was cut, and their relay changed its leader.

**The causes.** A site chose a relay only when the relay's packets said that it worked, and with crossed cuts those packets needed the other relay first.
In the second case, a packet on a connection voided the proof of a cut only for its own sender, and only at its receiver. The missing beacons still counted against every detour over that link.

**The fix.** Without such word, a site relays where the beacons' reports show a working route (`Reachability.relayTo`).
A packet on a connection now marks its `Leg` as working for 700 ms, at whichever node it arrives, and the beacons report that to the other sites.

**Tests.** `CrossedOneWayCutsTest`, whose three stories fail without the fix. On real processes, all six cases of `testing/blackbox/spot relay_changes_its_leader` now hold.

**What it cost.** A report has one more field for each silent link, so a beacon holds 125 of those and not 150. A late packet on a connection can put off a verdict by up to 700 ms, now at third sites too.
It also ends a standing verdict, so in `SimulationTest.aHealThatAStepInDelayHidesCountsOnceItsNewsCanHaveCrossed` sites of three nodes no longer need the check's excuse. That test now runs sites of one node as well, which do.

**An independent attempt to break it** was only a reading, which found nothing.
