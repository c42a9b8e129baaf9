# One site's stall doubled the packets on every link

**Who found it.** A run of the peak on 436 one-core machines, with packets counted by kind.

**How it showed.** With no fault, nearly every link counted as troubled for the whole run. Such a link sends its heartbeats every 20 ms instead of 40.

**The cause.** A site tells all others when any link to it last broke, and each of them is then wary for 2 s on its own link to that site. Among 12 busy primaries, one stalls more often than that. The further packets made them busier, and they stalled more.

**The fix.** In a divided cluster, while either end is short of processor time and no site is cut off, a link is wary only when it is not up, or has lost packets of its own. Idle machines and partitioned sites behave as before.

**What it costs.** A busy link does not prepare for losses that have so far hit only other links. We have not repeated the lossy workloads on separate machines.

**What we took back.** The fix first applied to large undivided sites too, where we had not measured it. In `RetriedOverloadTest`, two flooded sites of twenty then read 23,298 attempts instead of 17,465, against a limit of 20,000. They also decided more in time, 16,217 against 12,706, and we did not trace whether that is the fix or chance. Those sites behave as they did.

**The test** is `BusyLinksTest`, which counted 50 datagrams a second before the fix, against 25 in the calm.
