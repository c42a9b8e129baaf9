# A leader whose disk stalls keeps the lead after a recent change of leader

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** A leader was paused for 2 s. 40 s later, each of the new leader's writes took 0.3 s, while both followers were healthy. It led for all 25 s, and 62 of 72 refusals at a healthy node were late. That showed in 2 of 2 runs. Without the earlier pause it handed over, and none was late.

**Cause.** By reading, writes to the log block the loop, so the stall counts as a lack of processor time and not as a slow disk. `Roles.isStarvedAlone` does not hand over for that within ten minutes of another node's lead.

**Fix.** No fix has been tried yet.

**Test.** There is none yet. It needs a disk whose writes block the loop.
