# The simulator took a held grant for lost rights

**How it showed.** Of 600 fresh seeds from 51000001, three failed with "rights were lost", and so did one with operations.

**Cause.** The check was wrong, and the service was right. `RightsConserved` takes an account for settled once no message about it can be on its way.
A site now [holds a stale attempt's grant](bug-stale-forward.md) for up to a second, and those units are in no holding meanwhile.
With that one assertion turned into a trace, each of the four shortfalls began with a held grant and ended by itself, and each seed passed its closing audit.

**Fix.** The units of a parked stale attempt may be missing, for a bounded time, and no others. The bound on what the sites hold is unchanged.
A first version excused the whole account for as long as such an attempt was parked, which a second reader rightly found too loose. No planted bug tests the bound on the time.

**Test.** `SimulationTest.aGrantThatIsHeldIsNotTakenForLost`, whose seed failed before. The fix costs the service nothing.
