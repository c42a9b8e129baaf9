# Copying sales and books

**Decision.** Every site keeps a book for every account, with nothing in it but totals. Sales reach all sites at once (`SaleCopies`), the steward sweeps changed
books to all members (`TotalsSweep`), and a fence or a join starts a paced `Handover` in the bulk lane. No redemption or refusal waits for any of it.

**The problem.** An heir used to keep an estate: two running sums, with corrections for hidden duplicates and for restatements that news had overtaken.
Totals only grow and merge by their maximum, so a copy of the book itself can come twice, late and by any route.

## Who gets the sweep

| Option | Outcome |
|---|---|
| Only the slot's readers | Argued. It saves memory at the other sites. But those also get `Settled`, and one that became the steward could have a duplicate's spending without its return |
| **Every member** | Built. It is what the model does, and the old ledger did |

*Measured* with 12 ledgers and 8,192 accounts, each held at every site and charged under own IDs at three, in the first generation.
A site that is not the steward has 161 bytes of rows for each account, against 108 before. The steward has 191, against 186.
Positions probably account for most of the rise, and they widen in later generations. Sending them to readers only is the next saving.

A steward sends its own totals to its heir whenever it reports them to itself. With the sweep alone, its loss would write off ten minutes of a hot account's spending.

A pass usually skips a site that is cut off. A pass that ends with `Settled` skips none. We first meant to withhold `Settled` from any site that was not up throughout,
but a pass over two million rows takes 500 s, and a busy site would seldom qualify (argued). Generations stand still in a cut, so few such passes can queue up.

## What a member passes on after a fence

A member keeps a seller's own-ID sales until the seller says that all have them. A witness now keeps them too. Before, an ID that only a witness had was passed to the steward and the heir, and no further.
Minted sales are no longer kept, since each member sends the steward the lost sites' totals anyway.

This has its own marker, `PassedOn`, and does not ride on `Restated`. The remainder does not depend on a fenced site's totals, so refusals need not wait for a pass over every name.
Only complete balances, credits and `reopen` do.

A steward used to repeat in the urgent lane each sale that it had made alone, so as to overtake the cut's IDs. Those have left the bulk lane, so the repeat is gone.

## Purchases' IDs at a new site

The store can look an ID up, but cannot list its IDs. So every site also appends each own-ID purchase to a spool for the retention period (`PurchaseList`), and stewards send theirs to a new site.
A record takes about 35 bytes. A purchase is listed each time that it is heard of, since a check for a repeat would read the disk.

## The token, and what a move still needs

Only the holder of a slot's token credits own IDs (`Suspensions`). A fence loses the token, and `reopen` makes a new one. When a slot moves, the token follows the IDs in the bulk lane.
No command moves a slot yet. One that does must also do three things:

- Hold `Heard` back at the new steward until all have restated. We left that rule out, because the model needs it only for moves. Without the rule, 3 of 2,000 games fail. With moves turned off, none of 300,000 does.
- Pass on the IDs that an operator has blocked.
- Tie a nickname to the steward that introduced it. A trial move with an introduction in flight failed on an unknown nickname.
