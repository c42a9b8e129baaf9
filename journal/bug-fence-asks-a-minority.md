# `fence` was refused if the first site was in a minority

**How it showed.** An independent tester read it in the code, and a test confirmed it. With the first site of the cluster file cut off, `escrow fence` exited 2 and suggested `--as-minority`, although a majority could have fenced.

**The cause.** The command always gave its order to the first site that was ready.

**The fix.** It passes over each site whose status shows no majority in reach, unless that site still reaches the one to be fenced, since then its refusal is right.
The site that gets the order decides by the same rules as before. With `--as-minority`, or if no site has a majority, the first site still gets it.

**The tests** are in `FenceInACutTest`, with scripted nodes.

**The cost.** None. The count after the fence still waits for the site that is cut off, so until the heal the command exits 4 and names that site.

**An independent attempt to break it** used five real sites. Two dead sites were fenced at different sites while a cut moved under load, and the books were exact. Two live ones were fenced likewise, halted at the heal, and nothing was overspent.
It found that a site which still reaches the one to be fenced is heeded only if the file lists it before the first site with a majority. Otherwise a serving site that the command cannot reach was fenced, in 2 runs of 2, as the earlier code would have done there too.

**That is fixed.** A site that still reaches the target now gets the order before any other, wherever it is listed, and refuses it. `FenceInACutTest.noFenceIsOrderedWhileAMinorityThatIsListedLastStillReachesTheSite` failed before. It costs nothing.
