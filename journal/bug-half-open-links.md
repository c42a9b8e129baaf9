# A link that passed only some packets stopped its stream

**How it showed.** Where TCP was blocked and UDP passed, one burst stopped a stream for ever, and other sites' calls with it. Where long datagrams were dropped, rights stalled for seconds each minute, and batches of forwarded calls failed on every try. Neither raised an alarm.

**The causes.** Whatever did not fit in a few datagrams went only on the connection, while the heartbeats kept the site up. And only frames could show that long datagrams were lost, which was forgotten after a minute.

**The fix.**
- A connection that makes no headway for 1.5 s, while datagrams get there and back, is blocked (`ConnectionWatch`). Datagrams then take everything, with 32 KB of each lane in flight at first. That doubles with each round trip up to 512 KB, and a loss halves it (`LaneSender`).
  Each packet says whether its sender finds the connection blocked, and a new leader believes that until it has seen for itself. What is too long for one goes in `Pieces`, relayed packets too.
- An end that has missed a load asks for a padded probe. If six are lost while other packets arrive, loads go on the connection until a probe passes (`LongDatagrams`). This replaces the lanes' count of lost frames.
  Meanwhile heartbeats go apart from the loads. At first they did not, so the link kept falling silent and its probes never came to a verdict.
- If both hold, as on a path that drops every long packet, the pieces are as short as heartbeats.

**Tests.** `BlockedConnectionTest`, five of whose stories were seen to fail without the fix.
On three real sites of three nodes, we dropped TCP at one site, then UDP packets of over 400 bytes, then all such packets. Each time all 1,440 redemptions got their verdict. That run was not repeated without the fix.

**What it cost.** Packets have one more byte, and a kind is new. A lossy link carries up to 20 KB a second of probes. Calls may be late for 1.5 s when TCP is first blocked, or when both ends change leaders at once.
Datagrams cost a leader more than a connection does, and a lossy link keeps their flight small, so the alarm still needs an operator.
The first version kept to 32 KB, and each new leader took 1.5 s to find the block. Two stories of `BlockedConnectionTest` failed for that, and now pass. We did not run those changes on real processes.

**An independent attempt to break it** found that a fenced site never stopped while TCP was blocked, since the news went only on connections.
It now goes in a datagram too, as do challenges and their responses on a blocked link. Two stories of `StolenNodeTest` fail without that.

## A seed that was not this bug
At `07b9ba7`, `./escrow simulate --seed 95000046 --operations --block-udp` ended with one request `unsettled`. Its eight attempts during the faults had grown its backoff to seconds.
The workload sent the ninth, at 18.2 s, to `gru-0`, which had been retired and switched off at 2 s. When that timed out, the next backoff ran past the audit's start. No running node was asked after the faults had ended, so nothing in the service was stuck.

An independent trace of that run agrees: it was the only attempt in the 10 s before the audit, and the audit found the request uncharged.
Once the load has ended, the simulator's callers now let the library pick a node in place of one that has been retired and switched off. The draws, the backoff and every check are unchanged, and one more attempt reaches the service.
The seed then settles (`SimulationTest.noRequestStaysUnsettledForARetryAtARetiredNode`). Its answers are still [late in cuts, for want of UDP](bug-cut-without-udp.md).
