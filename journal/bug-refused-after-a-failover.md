# A job that another site had charged was refused at home

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** A library moved a job from iad to fra, which charged it, and the yes was lost. Sent again in a partition, the job got iad's `cut_off`, which means that it was not charged.

**Cause.** A library knew that a job had moved only until that call ended. Python and TypeScript also passed on a later site's `overloaded`, which says that nothing counted.

**Fix.** A client remembers the last 100,000 writes that it sent away from home, until that site refuses them. A yes is remembered too, since a job can be delivered twice. Before it reports the home site's refusal, it asks those sites.

**Cost.** Some tens of megabytes after a long failover, by estimate, and a round trip for such a job's refusal.

**What remains.** Another client, or the same one after a restart or 100,000 more moves, does not know of the move, and the cut-off home site cannot. A cure is to ask every site before any `cut_off` of an own ID.
A client that is cut off with its site would then get only `unavailable`. That is not built. Minted IDs never move.

**Why no design ends it.** A second reader accepts this only for a client that is cut off too, so the test's own scene is curable and open. Take a site that is cut off together with a new client, and has no rights left. That client sends an own ID.

1. In one history, another site has charged the ID since the cut began. In the other, nobody has, and that site has spent the same units on another job.
2. The site and the client receive exactly the same in both, so they give the same answer in both.
3. A yes overspends in the second history. A refusal denies a charged job in the first.
4. That leaves `unavailable` until the heal, for every own ID that a cut-off site cannot pay. But the fifth promise lets that site refuse and wants an answer in 200 ms, and the contract owes a retry its verdict.

The argument does not cover a client that can still reach the other site, as the test's can. Asking every site before each `cut_off` of an own ID would cure that case, at the price of a round trip to the farthest site, and of a timeout for each that is out of reach.

**An attempt that failed.** We made the Java library send the job to every listed site before it reported `cut_off`, and the test's scene passed in the simulator.
But a `cut_off` means that some site is out of reach, and usually out of the client's reach too. With fra paused, iad said `cut_off` within 200 ms, and the caller got `unavailable` after 2,012 ms.
So any dead site would break the fifth promise for every such call, and we took the change back.

A lookup could be given up sooner, since it charges nothing. But in the partition fra answered `unavailable` both for the job and for an unknown ID.
We did not try sending the job only to the sites that answer a probe in time, which would still miss a far one.

**Test.** `CallsAfterAFailoverTest.itsRetryIsNotRefusedAtHomeAfterTheYesCameTooLate`, and the scenes of retries in `clients/scenes.txt`. `CallsAfterAFailoverTest.norIsARetryThroughAnotherClient` is expected to fail.
