# A fresh call was late while a slow leader drained its backlog

**How it showed.** `PeakOnOneCoreTest.fiveSecondsAfterTheLoadHasFallenEveryCallIsAnsweredInTime` began to fail, with a wait of 529 ms. It tipped at `c881ab81`, but by chance: as messages grew or shrank by a few bytes, the longest wait moved between 320 and 530 ms.

**The cause.** Five seconds after the burst, the steward's leader is still working off overdue calls and other sites' IDs, and they fill every entry. A call that needs another site's rights waits for several such entries in turn.

**The fix.** The backlog takes at most a sixth of an entry's spell, where it took a quarter (`EntrySize.backlogBeside`). The test is unchanged. These are its longest waits in ms, with its own seed first and then five others:

| Seed | 101 | 102 | 103 | 104 | 105 | 106 |
|---|--:|--:|--:|--:|--:|--:|
| A quarter | 529 | 314 | 250 | 233 | 319 | 507 |
| A sixth | 321 | 274 | 240 | 225 | 282 | 272 |

**What it cost.** A backlog needs half as many entries again, and beside full entries it drains a third more slowly.

**Attempts that failed.** Leaving out the copies of own IDs, giving overdue calls more of the share, and doubling the share each left a wait of over 500 ms.

**An independent attempt to break it** only read the change, and found nothing.
