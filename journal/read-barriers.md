# `insufficient` waits for a read barrier

**The problem.** A steward refused as soon as its ceiling was too low, provided that every site seemed to be up. That was a lease read: it was right only if the steward noticed a cut
before a seller acted on it. Several fixes had been added to keep that true, and a steward whose machines were suspended with their wall clocks still refused wrongly.

| Option | Cost | Outcome |
|---|---|---|
| Keep the lease | None in time | No clock can show a suspension that stops every clock (argued) |
| The steward polls every site | Four hops, which is over 500 ms for far sites (computed) | Kept as the fallback |
| The asker sends the barrier, and members reply to the steward | Three hops | Chosen |

Both barriers are sent, and a member's reply to either counts. `InsufficiencyProof` has the whole rule. The lease's parts are gone: `CatchUps`, `Snapshot`, `Audits`, `Drain`, `Sightings`, `View.unaware`,
and seven fields of `PeerLiveness`. `Ping` stays, but only `cut_off` depends on it. The suspended steward's test now passes.

**What it costs (measured in the simulator,** on `wan-12.json` with one node a site). With 2,000 requests a second to a nearly empty account, the median answer went from 146 to 316 ms,
and WAN bytes for each request from 869 to about 1,300. One slow link now delays every refusal. Of random seeds 1 to 60, 6 had a late answer before and 15 have now. None has a wrong one.

## Details that a model of one account cannot show (argued)

- A reply can overtake its ask, so the steward keeps the last number that each member has passed. But a later barrier may name other accounts. So an ask says which members were sent its own barrier, and only their numbers count.
- Each member's position is recorded as its reply arrives. If it were read when the claim is examined, a busy account's claims would wait for charges that nobody has hurried.
- Claims used to be refused on arrival, and now wait for 300 ms. In one queue they would hide the claims that can be paid, so `Line` keeps them aside, and refuses them by batch.

## Top-ups during a barrier

An account with five small top-ups a second and 2,000 requests a second had 0 late answers of 22,265 before, and 342 with the barrier. A trace showed a claim whose ceiling was 0 for 150 ms.
A top-up came 3 ms before the last member passed, and the claim then waited until those units had been granted and confirmed.

A refusal is right if the balance was too small at any moment of the call, so `PastCeilings` keeps the lowest ceiling since each ask.

| Version | Late answers (measured) |
|---|--:|
| The present ceiling only | 346 |
| Past ceilings without claims, raised by each member's sales up to its reply | 30 |
| Past ceilings with claims, void if a member says that it was cut off (shipped) | 10 |

The second version was wrong as first written. The executable model failed 13 of 300,000 games, and none once returned units were added to the sales.
The third needs no sums: a seller waits for the steward unless it is cut off, so `Passed` carries one bit that says whether it was. It passed 300,000 games with 44,071 such refusals.
Ignoring the bit failed 534 of 10,000 games. Keeping past ceilings after a grant that they counted was forgotten failed 28.

**What remains.** If some unbound grant is on its way for the whole of a far site's barrier, the refusal waits for its confirmation. Seed 7 has nine refusals of up to 580 ms with no fault near; that cause is inferred, and was not traced there.

## Three more rules that were run in the model

They passed in the same 300,000 games.

- A steward that stays in place keeps its claims through a fence or a join, and sends a new barrier. Dropping them would have needed a message that says to ask again.
- A site's own unconfirmed grants count against its other asks, as before. It discards the refusal if it has declined one. Without that, two racers at one far site need a second round trip.
- A confirmed grant may be forgotten, which bounds memory behind a backlog.

## 429 at the start of a cut

A steward can refuse nothing while a third site is silent. The asker took its overdue verdicts for overload, and turned callers away. These are the `unexplained` late answers of 140,200,
with 20,000 requests a second to an empty account and one site cut off (measured):

| Version | Late answers |
|---|--:|
| Before | 2,791 |
| Answer `unavailable` instead of 429 | 1,906 |
| That, and lift the limit once the cut is declared | 225 |
| Lift the limit while any third site is silent or cut off (shipped) | 207 |

Renaming the answer was the first guess. It failed because those callers were still turned away after the cut's first second, when a verdict is due.
The printed example of the last 207 is an `unavailable` after 200.7 ms. The limit also stays lifted for one verdict's time after the site is back; that part has a unit test, and was not measured.

## Work for each request

`HostileTenantTest` allows 4,000 steps a request. Its worst game took 3,860 before the new ledger, and 4,749 after. The first guess was the scan of a line's batches, but a profile put all of the steward's reviews at 9%.
Most of the rise was in copying sales. Learning a sale without reading all of a site's totals, with fewer scans, gave 4,473. Skipping the scan for `cut_off` when no claim is large enough,
and decoding the bulk lane only once, brought it under the limit. The last change gives up prefetching rows for that lane, and its effect on time was not measured.
