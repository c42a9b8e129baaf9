# A far site's refusal during a partition

**Decision.** In a partition, the site that a minted ID names *leases* its refusal to a far site that forwards the ID, which repeats it to the retry. Before, such a request was `unavailable` until the heal.

## The problem
[The independent check](independent-check.md) found it, as finding 17. With `fra` cut off, a caller at `iad` redeems an ID minted for `sin`, 236 ms there and back. `iad` must answer within 200 ms,
so it says `unavailable`, and `sin`'s `cut_off` arrives afterwards. A late yes is kept for the retry, since a yes stays true (`RemoteCalls`). A late refusal was not, so each retry asked again and was too late again.

## Why a kept refusal can be wrong
Whatever `iad` says within 200 ms rests on what `sin` knew before the retry was sent: a message that `sin` sends after hearing of the retry cannot arrive in time. One that it sends unasked takes 118 ms.
Within those 118 ms, any of these can happen at `sin`, and a caller there can be told of it before the retry is sent:

1. The ID is charged, by an attempt that was sent to `sin` or through a third site. The refusal then says "not charged" of a charged ID.
2. An attempt is told `unavailable` and charged later. The refusal is then not [final](final-refusals.md) for an attempt before it.
3. A minted purchase gives `sin` enough rights. `cut_off` is then false.

## Options
| Option | Verdict |
|---|---|
| Keep the refusal at `iad` for the retry | Wrong in all three cases |
| Also have `sin` cancel it when it stops being true | The cancellation takes 118 ms, so the three cases remain for that long, and for longer if the link stalls |
| Have `sin` go on refusing that ID for a few seconds | Cures 1 and 2 but not 3. `sin` would itself say `cut_off` with enough local rights, and a job's ID must work again right after a top-up |
| Let the retry wait for the round trip | The refusal is right, but comes after more than 236 ms, where promise 5 allows 200. Callers can choose this with [`Prefer: wait`](waiting-for-a-decision.md) |
| **A lease: `sin` promises not to charge the ID, or acknowledge a purchase that would cover it, until `iad` has given up the refusal or the lease has run out** | Right in all three cases |

## How it works
- In a partition, a redemption for a site over 130 ms away and back first passes through the forwarder's log (`HeldLeases`). It is refused there under a lease, or else forwarded behind a `Watch`.
- The decider answers a watch with a `Lease` once it has refused the ID and has no attempt at it parked (`GivenLeases`). It keeps the lease for 10 s after the last retry, and no retry prolongs one that is a minute old.
- It sends `Revoke` when a top-up could cover the request, when an attempt might be charged, or when the partition changes. That purchase or attempt waits until the forwarder has confirmed.
  The lease's end counts as a refusal, so an attempt that was on its way is [stale](final-refusals.md).
- A forwarder that is cut off in its turn cannot confirm. So its leases hold only during a *term* of a second, which it renews for all of them at once (Yin et al., "Volume leases", 1999).
  It counts the term from when it asked, and neither a new leader trusts an earlier one, nor one whose wall clock has jumped ahead, as after a suspension. The decider counts a tenth more, from when it was asked.

A top-up at a third site ends the refusal [as it ends any that is kept](bug-kept-refusal-after-a-top-up.md). `id_reused` and `expired` stay true, so the forwarder simply keeps those, like a yes.

**Tests.** `TimeBoundsTest.aRetryOfAFarMintedIdGetsItsRefusalWhileAThirdSiteIsCutOff` and `AdmittedLinkLimitsTest.inAPartitionARetryGetsAFarSitesRefusal` failed before.
`LeasesTest` has each rule and a game in any order, and `WaitingInAPartitionTest` a top-up and a reused ID. On real processes, `testing/blackbox/spot far_refusal_in_a_cut` and `far_yes_in_a_cut` held.

**Cost.** Five new messages, and one more commit for such a redemption. A top-up at the decider waits for the round trip, so it can be `unavailable` at first, and for up to 1.4 s if the forwarder has just been cut off.
An attempt just after a revocation, such as one after the heal, waits for it too. The lease assumes that clocks' rates differ by under a tenth. If a leader's two clocks both stand still, it [lacks the notices](bug-kept-refusal-after-a-top-up.md#a-retry-that-outran-the-news) that a repeated refusal needs.

**Limits.** A retry that comes over 10 s after the last is `unavailable` once more, and so is one each minute. So are the retries beyond 1,000 leased IDs of one account, or 100,000 of one site, until there is room.

**An independent attempt to break it** found four faults. Each is fixed, and has a test in `LeasesTest` that failed before.

- Retries kept a lease alive for a whole partition, although a returned duplicate had brought enough rights in reach. The decider now revokes it at the next retry if those are its own, and otherwise after a minute, as for any kept refusal.
- A holder that got nothing from the decider, but whose requests for a term still arrived, held a top-up's yes back for as long as that lasted. The wait now ends one term after the revocation.
- A holder whose machine had been suspended repeated a refusal after its term and a top-up.
- An operator's credit ended no kept or leased refusal. It is now announced like a top-up.
