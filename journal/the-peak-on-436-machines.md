# The peak on the customer's machines

## The questions for separate machines

Each was written down before its run.

1. What do a primary, a front and a follower with no duty spend their cores on, by thread, by method and by kind of packet? One machine has no tunnel, and its cores are faster. The smallest cluster that shows it has one large and one small steward at full size, fra and dxb, and one machine in place of each other site.
2. What does each change gain by itself? The same machines run the builds in turn.
