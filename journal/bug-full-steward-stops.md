# A steward that other sites had filled did not recover by itself

This is **open**. An independent check came upon it while it tested [balances at a full steward](bug-incomplete-while-connected.md#what-is-left), and it shows in the same way at `9478c5a7`.

**How it shows.** In the simulator, another site charges 5,000 own IDs a second for 16 s, and the steward's disks hold 2 MiB. A quarter of an hour later, with a retention period of a minute, the steward still answers every call with `overloaded`.
After a load of 12 to 14 s it recovers. With space added, its balance was complete and exact within 10 s.

**What is known of the cause.** Most of its disks reach the last level of shortage, and its log commits nothing more. So the ledger's clock stands, and no ID expires.
We have not traced why the earlier levels did not stop the growth. Their margin is under 0.5 MiB here and 192 MiB on real disks, so real ones may not be affected; that was not tried. No fix was attempted.

**The test** is `FullDisksTest.itRecoversThoughTheOtherSiteGoesOnForLonger`, which is expected to fail.
