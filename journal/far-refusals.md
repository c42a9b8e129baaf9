# A far site's refusal during a partition

**Decision.** A site that forwards a minted ID never repeats the deciding site's refusal to a later retry. So while it is partitioned, and the deciding site is more than about 175 ms away and back,
a request that would be refused is `unavailable` until the heal. This breaks the contract's rule that a retry after 500 ms gets the verdict. We accept a late answer, because each simple cure can give a wrong one.

## The problem
[The independent check](independent-check.md) found it, as finding 17. With `fra` cut off, a caller at `iad` redeems an ID minted for `sin`, 236 ms there and back. `iad` must answer within 200 ms,
so it says `unavailable`, and `sin`'s `cut_off` arrives afterwards. A late yes is kept for the retry, since a yes stays true (`RemoteCalls`). A late refusal is not, so each retry asks again and is too late again.

## Why a kept refusal can be wrong
Whatever `iad` says within 200 ms rests on what `sin` knew before the retry was sent: a message that `sin` sends after hearing of the retry cannot arrive in time. One that it sends unasked takes 118 ms.
Within those 118 ms, any of these can happen at `sin`, and a caller there can be told of it before the retry is sent:

1. The ID is charged, by an attempt that was sent to `sin` or through a third site. The refusal then says "not charged" of a charged ID.
2. An attempt is told `unavailable` and charged later. The refusal is then not [final](final-refusals.md) for an attempt before it.
3. A minted purchase gives `sin` enough rights. `cut_off` is then false.

## Options
All were argued, and none was built.

| Option | Verdict |
|---|---|
| Keep the refusal at `iad` for the retry | Wrong in all three cases |
| Also have `sin` cancel it when it stops being true | The cancellation takes 118 ms, so the three cases remain for that long, and for longer if the link stalls |
| Have `sin` go on refusing that ID for a few seconds | Cures 1 and 2 but not 3. `sin` would itself say `cut_off` with enough local rights, and a job's ID must work again right after a top-up |
| Let the retry wait for the round trip | The refusal is right, but comes after more than 236 ms, where promise 5 allows 200. Callers can choose this with [`Prefer: wait`](waiting-for-a-decision.md) |
| A lease: `sin` promises not to charge the ID or acknowledge a purchase for the account until `iad` has given up the refusal or the lease has run out | Safe, but not simple. The lease must be in `sin`'s log and outlive its leaders, and needs a bound on the clocks' rates. Revoking it takes the same 236 ms, so purchases and redemptions at `sin` would miss their own 200 ms instead |

A caller can avoid the limit by sending the retry to the site that the ID names, or by minting IDs for the site that it calls.
