# Fresh seeds and planted bugs for release 1.0

Status: current.

**Result.** 3,200 fresh seeds gave no wrong answer, and one left requests unsettled. The plan was 10,000. Two planted bugs survived at first, and are caught now.

All of this ran on `ee06450a`. The service's code has not changed since.

## The seeds

A seed fails for a wrong answer, an unsettled request, or a late answer with no fault near. The first 500 of each kind start at 52000001.

| Kind | Seeds | Failed | Others with a late answer that is no proven limit |
|---|--:|--:|--:|
| Plain | 1,200 | 3 (52000068, 52000145, 5440025), all late | 191 |
| With operations | 500 | 1 (52000400), late and with 10 unsettled | 290 |
| With holds | 500 | 0 | 85 |
| With billing | 500 | 0 | 162 |
| With cancels | 500 | 1 (52000292), late | 86 |

So 16 plain seeds in 100 have such a late answer, against a target of 0.3. The two unsettled requests that were traced had their last tries before their joining site was switched on.

The seeds with moves are not in that count. We stopped them at about 370 of 500. Over 100 had failed, all of them for [late answers](moving-and-retiring.md#what-callers-notice) alone.

**Why so few.** We ran the seeds at idle priority beside the tests, and expected spare cores to be enough. They were not, and the host then withheld up to half of the machine. On free cores 500 seeds take about two minutes on 12 threads, so 10,000 need a quarter of an hour of 32 cores to themselves.

## The planted bugs

Of 135, one hunt caught 132.

| Bug | What happened | Now |
|---|---|---|
| `token-ahead-of-ids` | It survived, since moves had added a second guard against the same mistake | It removes both guards, and is caught |
| `evict-before-matches-are-logged` | It survived `IndexGameTest`, which used to catch it. We did not find out why | A direct test in `EvictionTest` catches it |
| `no-voting-rule` | Its hunt was still in its first 40 seeds after ten minutes, and was stopped. Each round now plays six kinds of scenario on one thread | Run by hand from seed 41, it showed its symptom at seed 64 |

## The long tests' memory

Sixteen JVMs ran at once, and each could take 40% of the memory. Together they reached about 100 GB of the machine's 126. `LargeSitesGameTest` alone took 22 GB.
Every class in virtual time passes with a heap of 9 GB, except `SimulationTest`, which was tried only with 19. So `long-tests` now bounds their heaps.
