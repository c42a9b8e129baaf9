# Bug: a pinned node went by the whole machine's load

Status: fixed.

**Who found it.** A developer, who saw nodes under `taskset` warm up on full cores while looking into [slow settling](bug-settling-behind-a-backlog.md).

**How it showed.** A node paces its entries and its backlogs by its idle processors. One that was pinned to full cores of a quiet machine did not hold back, and one with idle cores on a busy machine rested for nothing.

**Cause.** `IdleProcessors` multiplied the JVM's number of processors, which follows the process's affinity, by the JVM's load, which does not.

**Fix.** Where affinity sets the number of processors, `PinnedLoad` reads the kernel's totals for just those. Otherwise the JVM's figure stands, since it knows a container's quota.

**Cost.** Two small files are read up to ten times a second, off the loop. We did not measure what it gains after a heal.

**Test.** `IdleProcessorsTest.aPinnedProcessGoesByItsOwnProcessors`.
