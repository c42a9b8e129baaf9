# A lagging witness makes purchases late

**How it showed.** An independent tester gave one site's disk syncs of 250 ms, while a far site forwarded ten purchases a second. Of 50, from 35 to 41 took over 500 ms and up to 750, in three rounds of three. All were yeses.
Before [a purchase waited for two other sites](bug-what-only-a-lost-site-knew.md), none was late. So that fix caused this bug, and we keep it, since the old bug lost purchases.

**The cause.** A witness is passed over while it leaves a request unanswered for too long. But any reply ends that, however old its request (`Witnesses.onReply`), so under a steady flow a lagging witness is nearly never passed over.

**It is open,** and we have not tried a fix. Each purchase could be timed by itself, and ask the next site once its own request is overdue. `LateAfterFaultsTest.aLaggingWitnessMakesNoPurchaseLate` is expected to fail.
