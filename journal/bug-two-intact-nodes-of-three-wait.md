# Two intact nodes of three wait for the third: no fix is possible

**How it shows.** Node C of three is dead, and B crashes and restarts. A and B have intact disks, but the site serves nothing until C returns or is declared lost.

**Why every design must wait.** A yes needs only a majority, and any minority of the disks may be rolled back without notice. Compare two histories.

1. Nothing more happened than is said above.
2. For a moment A was slow or cut off, and B and C acknowledged a redemption. Then C stopped, and B restarted on a disk that was rolled back to just before that redemption.

Only one disk is bad in the second, so its yes must stand. A and B hold the same bytes and get the same messages in both, and without a bound on delays A cannot rule out that it missed a moment.
So if they serve in the first history they serve in the second, where they spend those units again.

A design could escape only by giving up a promise: by waiting for all three nodes before each yes, or by trusting a disk, a clock or an operator. `escrow declare-lost` is the last of these.
A node that stops cleanly could first tell a peer how far it had come. That is not built, and would not help after a crash.

**Test.** `AdmittedLinkLimitsTest.twoIntactNodesOfThreeServe`, which is expected to fail.

**An independent attempt to break it** found no way round the argument when B loses power. If only B's process dies, A might infer from the orderly end of their connection that it has missed nothing of B's.
That is not built, and could not be relied on, since a killed process's connections are often reset instead.
