# A leader whose disk stalls keeps the lead after a recent change of leader

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** A leader was paused for 2 s. 40 s later, each of the new leader's writes took 0.3 s, while both followers were healthy. It led for all 25 s, and 62 of 72 refusals at a healthy node were late. That showed in 2 of 2 runs. Without the earlier pause it handed over, and none was late.

**Cause.** By reading, writes to the log block the loop, so the stall counts as a lack of processor time and not as a slow disk. `Roles.isStarvedAlone` does not hand over for that within ten minutes of another node's lead.

**Fix.** The log times its writes. If those of over 50 ms keep holding up the loop, the leader hands over to a follower that is fit or merely cold, whoever has led lately (`Roles.isBlockedAlone`). Every node writes the same log, so the lead cannot be the cause, and a site whose disks all stall keeps its leader.

**Cost.** One more reading of the clock for each frame.

**Test.** `RolesTest.aLeaderWhoseWritesBlockHandsOverThoughAnotherHasJustLed` failed before in all three cases. The tester's scene was not rerun on real processes.
