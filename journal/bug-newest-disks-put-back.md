# A site whose newest disks were put back stayed cut off

**How it showed.** A site was started from a backup, and stopped itself. The operator put its newest disks back, as the guide says. In 7 of 12 runs the other sites then said `cut_off` for good.

**The cause.** Both runs of the site elected a leader in the same term, or the first went further. The other sites remembered the first one's term and clock, and took the true leader's packets for old ones.

**The fix.** A site forgets a far leader when a packet that seems older shows otherwise: its sender has its majority, and echoes something sent at least 2 s after the remembered leader was last heard (`FarLeader.forgetIfOutlivedBy`).
Forgetting after any long cut would be simpler, but would let a deposed leader's late packets in.

**The test** is `NewestDisksPutBackTest`, which fails without the fix. **It costs** nothing that we know of.

**An independent attempt to break it** was only a reading, which found nothing.
