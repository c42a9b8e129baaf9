# A cold heir was taken for dead

**Who found it.** A run of the peak on 436 one-core machines.

**How it showed.** A full primary handed over under load. Its heir was replaced within half a second, and so was the next, until the site had collapsed.

**The cause.** An heir meets all of its part's callers and links on code that it has not run, and stood still. The sequencer replaces a primary whose process is silent for 250 ms. The replacement was just as cold, and had no briefing either.

**The fix.** For its first 2 s an heir gets the 750 ms of a primary that is known to be busy. A closed connection still ends it at once.

**What we tried first.** No silence counted in those 2 s. A review pointed out that an heir which lost power would then leave its part without a primary for twice as long as the contract excuses.

**What it costs.** An heir that dies silently within 2 s of a hand-over is replaced after 750 ms instead of 250.

**The test** is in `AppointmentsTest`.
