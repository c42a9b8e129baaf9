# CI could fail by chance

**Found by** a review of release 1.0's tests. No failure was caught in the act, so each cure removes a cause that was found by reading.

| Cause | Cure |
|---|---|
| `BenchIT` allows no late answer, and ran on nine cold JVMs beside three other clusters | It runs last and alone, after `escrow train`. `ChargedMachinesTest` also judges its workload in virtual time, which tells a starved machine from a bug |
| Three of the server's classes judge real time, and ran beside every other module's tests | They run alone too |
| The stock Node.js client was installed from ranges of versions, within a test's three minutes | Its versions are locked, and `.ci/run` fetches them before any test |
| Sleeps stood for events in `ReadmeIT`, `FaultsIT` and `BehindAProxy` | They await the site's share, the declared cut, the process's state and the proxy's empty receive queue |
| Sixteen JVMs could take 159 GB | Their number also depends on the machine's memory |
| A hung class never ended | Each has a deadline, at which its threads are printed |
| The injector's losses had no seed | They take the workload's. Threads still draw in an order of their own |

**A second reader found that the first cures were weaker.** `ReadmeIT` had come to wait a minute for what must happen in 3 s, and `BehindAProxy` had lost the gap that provokes its bug. Both are back. That reader also found that a new test had overwritten `RestoreIT`, which is restored, and noted that no test now judges lateness on untrained JVMs.

**Cost.** The classes that run alone add about three minutes. No limit was loosened.

**What is left.** The server's three classes still read the real clock, since the listeners take no other, so a starved host can still fail them.
`RetireIT` still sleeps until the archiver has learnt a closed site's last event, because the archiver shows that nowhere.
