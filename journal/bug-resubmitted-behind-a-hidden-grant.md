# An ID that was resubmitted with other units was told `cut_off` with enough in reach

**Partly superseded** by [cumulative totals](cumulative-totals.md): sites no longer share a grant.

Grants are no longer shared or set aside: see [duplicate grants](duplicate-grants.md).

**How it showed.** An independent tester sent an own ID to sin just as sin was cut off, on real processes. The steward had granted it, but sin withdrew its ask and said `cut_off`.
The job was resubmitted at iad for fewer units, and was told `cut_off` for the whole cut. A new ID for the same units got a yes. That happened on 18 of 41 accounts, and breaks P23 and P26.

**The cause.** An attempt that uses an open claim's ID with other units is its *rival*, and waits to see what comes of it. If a cut hid that, `Claims.settleRivals` refused the rival, whatever was in reach.

**The fix.** An own ID may be charged on both sides of a cut anyway, and then costs the larger amount. So a hidden grant now makes way: it is set aside, like one whose ID is used again in a later period, and the rivals in reach ask afresh.
Both grants count in full until the heal. Then the first is either withdrawn, or taken, in which case the smaller payment returns by the rule that was there already.
An ask for the first grant's own units still shares it, and a rival that is still waiting when the first payment is reported is told `id_reused`.

At first a request could be told `insufficient` just after the heal, while the second grant was on its way and both still counted. So the first payment now covers that grant at once, as a charge from a site's own rights does.

We rejected lending the rival's units to its site and saying `unavailable`. That needs a second way of gathering, and a retry.

**The tests** are in `HiddenGrantsTest`, whose last also tries random orders with cuts, checkpoints and fences.
`LedgerTest.anIdWithOtherUnitsDoesNotWaitOutACutBehindItsRival` had expected the wrong refusal. It now expects `cut_off` for more than is in reach, and a yes for less.

**The cost.** If the cut-off site did say yes, the smaller of the two payments is out of use until the heal. No format changed.

**An independent attempt to break it** found no overspend. It played 20,000 games of the ledger with shared grants and up to two fences, counting a lost site's rights as spent. On real processes it lost the steward just after the heal, with two grants open, in two runs of 80 accounts.
The first case now holds there, in 37 accounts of 37. The changed test is as strict as the old one, whose refusal was wrong.
**It found a wrong `insufficient` that this fix brought in.** No other payment of the ID covers a grant that has been set aside. If a site shares that grant at the heal and asks for the rest of the balance within a round trip, both can count against it.
That happened to 3 of 420 accounts on real processes, and to none of 240 without a rival. It happened in 8 of 10,857 games, and in none of 14,207 before the fix.

**That is open** (`HiddenGrantsTest.noRefusalRestsOnAGrantThatWasSetAsideAndAnotherSitesCharge`, expected to fail). Its cure would be one more refund, and refunds have caused overspending before, so it was not tried.
The fix is kept, since the old wrong answer took only two amounts, came every time, and lasted for the whole cut.
