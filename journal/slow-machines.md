# Taking roles from a machine that has become slow

Status: current.

**Decision.** Each node reports a condition to its leader: fit, cold, on a slow disk, or starved (`OwnMachine`). Fronts, relays and a successor are chosen by that first, and [by speed](roles-by-speed.md) second. A starved leader hands over if a follower is better off, and no other node has led in the last ten minutes. This holds for sites of any size.

## What was there

| Role | A slow disk | A stolen core |
|---|---|---|
| Leader | It handed over after 0.6 s behind its majority | Only after three stalls of 600 ms in a row, and only with other sites. A pulse kept it in place through shorter ones |
| Relay | Replaced once 200 ms behind | Replaced once silent for 75 ms |
| Front | Kept until its log was 8 MiB behind | Kept until silent for 250 ms |
| A slice's owner | Each question goes to the owner that has lately answered soonest, and to the next after 8 to 40 ms | The same |

So owners needed nothing. The others could be frozen for 60 ms of every 100 and keep their roles.

## How a node knows that it is starved

| Measure | Verdict |
|---|---|
| Late ticks | An overloaded leader has them too, and so would each successor |
| The loop thread's wait for a processor, from the kernel | On one or two cores the node's own threads cause it, so it follows the role |
| The host's stolen time | It misses other processes and a container's quota |
| **A tick's lateness, times the share of that time in which the whole process was not running** | It needs both harm and an outside cause |

That lost time fills a bucket of 250 ms, which leaks 15% (`Strain`). One pause counts for 100 ms at most, so it takes several. Syncs of 50 ms or more fill a second bucket in a second. A condition lasts for 30 s.
If every machine is starved, each says so, and the lead stays where it is.

**That measure does follow the role on a full virtual machine,** which loses 15 to 20% to its host. On 60 real one-core nodes past their capacity, the lead moved five times in 18 s, and the site served 37,000 calls a second where other machines had served 87,000.
So a starved leader now stays if any follower has led in the last ten minutes. The price is that a leader which is truly starved soon after any handover stays too. This cure has run only in the simulator.

A node is cold for 30 s after it joins a working site, and while its filters load. Our first rule was that a leader had admitted it. But some founders are admitted so too, and a restarted node may be proven by a roll call instead.
It now goes by whether the first node that answers it has a leader.

## What is shown

In the simulator, a leader, a relay and a front each lose their role within 2 s of either fault, and sites whose machines are all slow keep their leader (`RolesTest`). **No gain has been measured on real processes.**
A process whose other threads keep a second core busy hides the theft of the loop's.
