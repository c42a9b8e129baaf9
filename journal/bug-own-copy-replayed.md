# A call was told that it replayed its own copy

With the new ledger, `OneCallGameTest` found 18 calls in 60 games that were made once and yet told
`replayed`. The units were right. The first guess, that followers misread the numbers of an entry's
attempts, was wrong. A trace of each ID's tickets showed two causes.

`RecentCharges` turns a resent attempt's replay into a first yes if its earlier copy got one. It
assumed that the ledger gives that first yes before any replay.

1. When a grant served two parked copies, the new ledger answered the later one first. Restoring the
   old order would have kept a dependency that nothing stated. Instead `Ticketing` judges resent
   attempts' replays after the whole entry. That left 3 calls.
2. A forwarded purchase's retry was answered 36 ms before its first try, which was still parked. Such
   a retry is now undecided, and the node tries again. That left none.
