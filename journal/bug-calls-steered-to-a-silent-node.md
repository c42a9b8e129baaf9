# The HTTP libraries steered calls to the one silent node

**Found by** a tester, who paused one follower while the same client looked up a job with an open hold.

**How it showed.** Of 2,000 redemptions at a healthy site, 700 took over a second and 291 ended as `unavailable`.

**Cause.** A node was avoided after any undecided answer, and that lookup is rightly undecided everywhere. Once all nodes were avoided, every call went to the one that had failed longest ago. That was the silent one, since its failures take longest to show.

**Fix.** A node that gave no answer ranks below one that answered. That alone could keep a call at a node that is cut off from its leader, so a call also tries every node before it repeats one.

**Cost.** None is known. In the tester's case all 2,000 now get a yes, and 69 take over a second.

**Tests.** Both libraries have a test that undecided answers steer no call to a node that gives none, and both failed before.
