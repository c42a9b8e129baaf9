# An export charged a retried job twice

**Who found it.** A tester, on real processes.

**How it showed.** A job of 300 was sent to two sites in a cut, and the cluster was lost before the heal. The export had 2,400 of 3,000, and exited with 0.

**Cause.** An export sums events, and a second charge comes back only by a `duplicate` event, which a steward makes after the heal.

**Fix.** The export nets each job that two members have charged to its largest charge, less its largest refund. The archiver notes when it last saw a cut, and the search begins a minute before that, or before the time up to which every site has been read. A cut counts until it has been over for as long as it lasted.
To search a whole retention period needs no such note. But that is 35 billion events at the peak, for every export, and the archive does not know the period. We did not measure either.

**What is left.** A pair is missed if its first charge is over a minute older than the cut, if a stalled index has kept it waiting for longer, or if no archiver saw the cut and all feeds have been read past it. An ID that is used again after it was forgotten, at another site and within the search, counts as one job.

**Cost.** An export reads the events of that time. If one of those files is damaged it still writes its lines, but exits with 4.

**Test.** `DoubleChargesTest`, whose `soDoesAChargeFromLongBeforeTheCut` is expected to fail.
