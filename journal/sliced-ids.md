# Slicing the request IDs over a site's nodes

Status: current.

**Decision.** A site of nine nodes or more divides its redemptions' IDs into 3, 6 or 12 slices. Each node keeps one slice's filters. A front asks the owners before it forwards a batch,
and the leader asks about whatever comes without findings. Every node still stores every ID, so ownership decides speed and never an answer.

## The problem
With [a day of IDs](a-day-of-ids.md) a lookup costs about 6 µs of a small machine, against 1.7 to apply the call, and the leader made all of them. Any node might lead, so every node kept every filter, in 16 GiB.
[A first attempt](routed-slices.md) divided the memory, but the leader did all the asking, lookups did not overlap, and one dead node left a slice without filters.

## The rules
1. **An ID without findings does not enter the log.** Replicas take an ID that the entry's findings do not list for a new one. So findings belong to the attempt, and one without any waits for an owner (`AwaitedFindings`, `DraftedAttempts`).
2. **Findings name the state in which they were true:** how many charges had been put, and a hash of all that had been put and forgotten. Every replica adds the charges put since, as it did before.
3. **The leader accepts only findings from one of its own last 256 states** (`Histories`). Any others are looked up again.

The third rule covers owners that lag, that have an empty or an old disk, that have diverged, and that are ahead of a deposed leader. Only for the diverged does safety need it.
An empty store's findings say "absent after 0 puts", which is true, and a replica would complete them from its whole disk. Expiry needs no rule, since every answer is held against the replica's own horizon.
