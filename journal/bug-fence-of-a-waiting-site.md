# `fence` accepted a site whose nodes were running but not ready

**How it showed.** An independent tester skipped the first step of a fence, which is to stop the site's nodes. The site was cut off from the others, and was waiting for a dead node of its own.
`escrow fence` exited 0, though two of its nodes answered the command. The dead node came back, the site sold 500 units in its cut, and that purchase was lost at the heal. That breaks P93.

**The cause.** The command took "no node is ready" for "the site is stopped".

**The fix.** It refuses if any of the site's nodes answers at all.

**The test** is `FenceCommandTest.aSiteWhoseNodeAnswersButIsNotReadyIsNotTakenForStopped`.

**The cost.** The last nodes of a site that has lost its majority must be stopped before its fence, as the guide has always said. The command asks a dead site's nodes once more, which takes up to 4 s.

**An independent attempt to break it** reran the case on real processes, and the command refused with exit 2. By reading, a site whose nodes are all paused, or out of the command's reach, still looks stopped, so the guide's first step remains necessary.
