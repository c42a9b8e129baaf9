# A stream's timeout was measured on the wrong clock

**Superseded** by [asking only the caller](only-the-caller-revives.md).

**How it showed.** A review found it. A caller on a stream says nothing when a call's timeout ends, so the door [vouches for it](bug-charged-after-hanging-up.md) only until then.

**Cause.** The door measured that timeout on the node's clock. A time service may slew a clock by a twelfth, so the caller could have given up, and been refused elsewhere, while the door still said that it waited.

**Fix.** The door does not vouch for such a call in the last fifth of its timeout (`Lobby`). That covers both clocks being slewed, in opposite directions.

**Test.** `VanishedCallersTest.aCallOnAStreamIsNotWaitedForInTheLastFifthOfItsTimeout` failed before.

**Cost.** A stale attempt that is asked about so late is `unavailable`. For the library's first attempt that is after 200 ms instead of 250, and its retry has twice as long.

**An independent attempt to break it**, by reading only, found nothing.
