# Parts on one-core machines

Status: being measured.

## The questions

Each was written down before its run. Processes on one machine share a kernel, a disk and a cheap network, and 60 of them do not get a core each.

1. Is a primary's share of a one-core machine what [the design](shared-log.md) computed, about 60%? What does a byte cost a relay, and how long does a local call take?
   The smallest cluster that answers this has iad's 60 nodes as a steward, one larger machine in place of each other site, and the load machines. It runs four parts, with two thirds of the nodes running all of them.
