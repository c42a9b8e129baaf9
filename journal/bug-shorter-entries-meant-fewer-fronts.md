# Shorter entries meant fewer fronts

**Who found it.** A review of two changes together, before either was in a release.

**The cause.** The sequencer does not read a part's records, so it judges the part's load by their bytes, at 56 for a call. [The log without keys](a-nodes-fixed-share.md) made that about 38 on just the machines for which the figure matters. A part then needed half as many calls again to get another front, or to count as busy.

**How it showed.** It was found by reading. In the one run that had it, the busiest front used 78% of its core, and in the next 76%.

**The fix.** Both thresholds assume 38 bytes.

**What it costs.** A site whose entries keep their keys gets its further fronts a third sooner than before.

**The test** is the count of fronts in `CastingTest`.
