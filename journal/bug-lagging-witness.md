# A lagging witness makes purchases late

**How it showed.** An independent tester gave one site's disk syncs of 250 ms, while a far site forwarded ten purchases a second. Of 50, from 35 to 41 took over 500 ms and up to 750, in three rounds of three. All were yeses.
Before [a purchase waited for two other sites](bug-what-only-a-lost-site-knew.md), none was late. So that fix caused this bug, and we keep it, since the old bug lost purchases.

**The cause.** A witness is passed over while it leaves a request unanswered for too long. But any reply ends that, however old its request (`Witnesses.onReply`), so under a steady flow a lagging witness is nearly never passed over.

**The fix.** A seller times one request at a time to each witness. While a witness's last took 125 ms more than its round trip, each purchase asks one more site beside it, and the first replies count.
The lagging site is still asked, so its recovery is seen, and no yes rests on fewer copies than before. `LateAfterFaultsTest.aLaggingWitnessMakesNoPurchaseLate` fails without it.
It costs one more `Attest` for each such purchase. Those that are made before the first slow reply has come can still be late, like any call that needs a slow disk.

**A sibling, which is fixed.** Seed 291 has only sjc, gru and jnb, where the three hops by way of a second witness take 385 ms. With no fault, a purchase that was sent at two sites took 548 ms, so `SimulationTest` failed.
Asking the earlier witness again for a second forwarder did not cure it. A seller now makes do with one witness if any forwarder's three hops would take over 375 ms (`Witnesses.twoFitInTime`).
That costs the second copy in such a cluster. In `wan-12.json` with every site up, the longest three hops take 366 ms.

**A purchase that two sites forward** (fixed). The random seeds found a yes after 560 ms with no fault (`./escrow simulate --seed 770036 --operations`). The witnesses had been asked before the second forwarder's request came,
so they did not reply to it, and its yes waited for a fourth hop by way of the seller. They are now asked again, in its name (`Purchases.addForwarder`).
`LateAfterFaultsTest.aPurchaseThatTwoFarSitesForwardIsInTimeAtBoth` took 540 ms without that, and takes 348. It costs one more `Attest` and its replies for each earlier witness of such a purchase.

**An independent attempt to break it** found nothing. On real processes, 60 purchases were each sent to three sites at nearly the same time. Each counted once, and every yes came within 500 ms. With three sites that hardly needs the second `Attest`, so that change and the spare witness were in effect only read.
