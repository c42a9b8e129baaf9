# Which nodes hold the duplicate index

A slot's index is on three of a site's up to 60 nodes. Something must choose them, replace them, and
say whom a recovery must wait for. The reasoning here is argued. `ReplicaChoiceTest` and
`IndexReplicasTest` check the outcomes.

## The leader chooses, and the log does not know

A table of roles in the log would survive elections. But a wrong choice cannot give a wrong answer,
since the log judges each report's watermarks by themselves. So the leader ranks the members by
rendezvous hashing, and polls the first three that it has heard in the last 10 s.

That rule alone stalls in two cases. If all three die, refusals wait 10 s before a rebuild even starts.
And when a site grows from 3 nodes to 36, all three places usually move at once to empty nodes. So the
best node that can report now is always a replica too. A leader that has no such node asks every node
for its cursors.

At first, being heard by the log was enough. A node that was copying its store was then heard but
answered nothing, and held up recovery. So a node that answers no poll for 10 s is away too.

A replaced node keeps its records until they expire, since they may be a lost payer's last copies.

## Whom a recovery waits for

The model recovers a fenced payer's records from every replica at every member. Real replicas move, so
recovery reads every node that is present, and most of them answer with one empty page.

| Rule for absent nodes | Fault |
|---|---|
| Wait for all | One dead node at any site stops own IDs' refusals. |
| Wait for none | Three paused nodes hide a charge, so a pause costs a right answer. |
| Need one of the three home nodes | That one may have just lost its disk. |
| **Need two of the three** | Two dead home nodes stop those refusals until one is started or they are retired. |

The last was chosen, because a stall with an alarm is better than a wrong answer, and an operator is
present for a fence anyway. In a site of three nodes it adds no condition. With a random third of a
large site dead, it holds up about one slot in four.

## What is left

- A replica is rebuilt from the payers, over the WAN, and not from its neighbours. While a payer is
  down and not yet fenced, a lost disk's copy of its records is therefore not replaced.
- Stand-ins get their batches without acknowledgement, so one that is lost inside the site, or finds
  the queue full, is not sent again.
