# A proxy changed the ID in a lookup

**How it showed.** Behind nginx with a path after `proxy_pass`, `s3://bucket/job-3` was charged, and its lookup said `not_found`. nginx decodes `%2F`, merges slashes and resolves dot segments. The node took all of the remaining path for the ID.

| Option | Verdict (argued) |
|---|---|
| Normalise IDs before hashing them | Stored IDs would change their meaning, and `a/b` would replay `a//b` |
| Refuse to charge every ID that a proxy could alter | About one base64 ID in 64 begins with a slash, so ordinary callers would fail at random |
| Take the ID in a query parameter | It is safe, but it is a third spelling, and an unencoded `#` still cuts it short |
| Take it in `Idempotency-Key` | **Chosen.** The caller sends the very header that it charged with, and encodes nothing |
| Look up a path with a bare slash, and refuse only a 404 | A yes could then be another ID's |
| Refuse every bare `/`, `?` and `#` | **Chosen,** although `team/job` used to work behind such a proxy |

**The same fault had two more forms.** nginx turns the IDs `..` and `../x` into other paths beneath the account, which got 404 with the code `invalid`. A caller who reads only the status takes that for "not charged", so those paths now get 400. The accounts `.` and `..` vanish from a path in the same way, so they can no longer be opened.

`NginxIT` tries such IDs through a real nginx that tidies paths, and ten through the shipped file, which does not.

## IDs that tidy into another

A tidying proxy turns `/job`, `./job` and `a/../job` into `job`. The node gets the same bytes as for a true lookup of `job`, so no check of the lookup can tell them apart.
Refunds and captures made that worse, since they name their IDs in paths too, and `job/` joins the list there. An ID with enough `../` even leaves the service, and gets the proxy's own 404.

| Option | Verdict (argued) |
|---|---|
| Look up `/job` too before each 404 | It doubles the load of lookups, and misses the other forms |
| Mark `job` whenever an ID that tidies to it is charged | It ends the wrong 404. But an uncharged `/job` still gets the yes of `job`, and the proxy's own 404 stays |
| Redirect each lookup to a path that shows whether it was tidied | It breaks every caller who does not follow redirects |
| End 404s on the path form | It breaks every caller who uses that form |
| **Refuse a new ID only if its tidying could go unnoticed** | **Chosen** (`IdsInPaths`). It is the only option under which every legal ID is safe |

We had rejected refusals because one base 64 key in 64 begins with a slash. But padded base 64 has a length that is a multiple of four, so the loss of that slash shows. Such keys stay legal, and the shortened text gets 400 in a path.
That covers keys of 16, 20 and 32 bytes, but for the one in 17 million that begins with four slashes. Of unpadded keys of 24 characters, about 2.2% begin or end with their only slash and are now refused (computed). That is the price, and the changelog has the remedy.

A write under such an ID is carried out as a lookup. So one that the earlier release stored still replays at every site, and only a 404 becomes a 400. In a cut it is `unavailable`, like any lookup. `IdsInPathsTest` checks the rule against the JDK's own tidying, for all 29,523 IDs of up to nine letters, dots and slashes.

## How far back a 404 holds

With a period of 20 s, a lookup 50 s after a charge said "this ID was not charged". It now states a number of seconds. We chose that over a date because nodes' clocks may be wrong by an hour.
After the period is lengthened, forgotten IDs do not return, so the figure grows slowly. It was first kept in memory, and was overstated. [The ledger now derives it](bug-calls-held-by-a-proxy.md#within_s-after-a-longer-retention-period).
