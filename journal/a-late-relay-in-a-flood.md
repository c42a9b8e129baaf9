# A late relay in a flood

Status: being measured.

## The questions for separate machines

Each was written down before its run. Sixty processes on one machine share a disk and have no tunnel to pay for, so they cannot answer these.

1. In the last lone site of 60, the sequencer's resends began with the vault's first spread. What does each of these add to the rate that such a site carries: gaps that peers mend, keepers that do not relay, keys that the log leaves out, and a cache trained on a divided cluster? This needs one site of 60, with the variants run in turn on the same machines, and a site of 3 beside it.
   [This patch](a-late-relay-in-a-flood-variants.patch) has them all, each behind a system property.
