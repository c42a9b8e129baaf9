# Checking every answer without keeping the history

**Problem.** `faults` makes 116 million requests, and the simulator can spend about 2 µs on each for making and checking it.

**Options.** Only the second was built, so the case against the first is argued.
1. Record every attempt and judge the record afterwards. It is the simplest, but at even 40 bytes an attempt it takes 5 GB.
2. Judge each answer as it arrives. An ID's attempts are kept only while the driver has more to send for it, and an account is three longs.

One check needs the future: `insufficient` is explained by charges that were sent before it returned, and those may be answered later. A refusal that
the known charges already explain is dropped. The others wait for the end of the run, and each later charge marks just the two ends of the run of
refusals that it explains, since a draining hot account has thousands of both at once.

All checks are about one account, so drivers shard by account and share only the fault timeline. The schedule publishes a fault to the timeline before
it injects it. The first version did the reverse, and a call broken by a kill could have been judged before the kill was on record (found by reading).

**Measured.** CPU time of the driver's thread, including a stub service that answers in 5 ms; one run each, on a busy machine (load average 60 on 32 cores).

| Load | Requests | ns each | Live heap at the end |
|---|---|---|---|
| `peak`, one shard | 53,145,000 | 883 | 72 MB |
| `faults`, one shard | 116,030,000 | 1,045 | 115 MB |
| `peak`, shard 0 of 8, which has the hot account | 12,656,653 | 1,008 | 44 MB |
