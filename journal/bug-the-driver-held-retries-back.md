# The benchmark's driver held retries back

**Who found it.** A review of the code, after [a backlog had left at 5,000 a second](a-late-relay-in-a-flood.md) with no node full. A tester then showed that the library sends 300,000 waiting calls in about 2 s.

**How it showed.** About 220 calls were open while 170,000 waited. We had suspected the library's window, and the known issues blamed the service.

**The cause.** `RetryLine` had 2,048 places for each site, divided among all shards of all machines. A shard owns whole accounts, so with eight shards the busiest account had 256 places, however quickly they were answered. The limit had been added because failing retries took the cores that the driver shares with local nodes.

**The options.** We weighed three, and built only the last.

- With no limit, the peak had collapsed for good in two runs of six on one machine. That stays as `--unlimited-retries`, for a load with machines of its own.
- Sharing the 2,048 places among a machine's threads needs a lock, and still caps a backlog at 23,000 a second if a call takes 90 ms.
- Only futile retries need a limit. So each final answer adds a spare place, which lapses when its retry fails or none waits. The places double with each round trip while the site answers, and futile retries are bounded by the old rate plus one for each answer.

The starting places are now divided among one machine's threads only, since the cores that they protect are that machine's.

**What remains.** While more than half of a shard's retries to a site fail, the rest still wait. The report counts those that waited over 100 ms as `retries_held_back`, so that nobody need guess again. We have not repeated the peak or the run on many machines with this driver, so **the long waits of those runs say nothing yet about the service.**

**The test** is `RetryLineTest.aBacklogLeavesAsFastAsTheSiteTakesIt`: 20,000 retries leave within a second from one starting place for each site. The older test still bounds the futile ones.
