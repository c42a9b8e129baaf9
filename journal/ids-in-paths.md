# A proxy changed the ID in a lookup

**How it showed.** Behind nginx with a path after `proxy_pass`, `s3://bucket/job-3` was charged, and its lookup said `not_found`. nginx decodes `%2F`, merges slashes and resolves dot segments. The node took all of the remaining path for the ID.

| Option | Verdict (argued) |
|---|---|
| Normalise IDs before hashing them | Stored IDs would change their meaning, and `a/b` would replay `a//b` |
| Refuse to charge IDs that a proxy could alter | About one base64 ID in 64 begins with a slash, so ordinary callers would fail at random |
| Take the ID in a query parameter | It is safe, but it is a third spelling, and an unencoded `#` still cuts it short |
| Take it in `Idempotency-Key` | **Chosen.** The caller sends the very header that it charged with, and encodes nothing |
| Look up a path with a bare slash, and refuse only a 404 | A yes could then be another ID's |
| Refuse every bare `/`, `?` and `#` | **Chosen,** although `team/job` used to work behind such a proxy |

**The same fault had two more forms.** nginx turns the IDs `..` and `../x` into other paths beneath the account, which got 404 with the code `invalid`. A caller who reads only the status takes that for "not charged", so those paths now get 400. The accounts `.` and `..` vanish from a path in the same way, so they can no longer be opened.

`NginxIT` tries eight such IDs through a real nginx that tidies paths, and ten through the shipped file, which does not.

## What remains

A tidying proxy turns `/job`, `./job` and `a/../job` into `job`. The node gets the same bytes as for a true lookup of `job`, so no check can tell them apart.
We considered looking up `/job` too before each 404. That doubles either the load or the wait of lookups that already take up to 450 ms, and still misses the other forms. Ending 404s on the path form would break every caller who uses it.
So this is a known issue with a test that is expected to fail. The header form and the shipped proxy files each avoid it.

## How far back a 404 holds

With a period of 20 s, a lookup 50 s after a charge said "this ID was not charged". It now states a number of seconds. We chose that over a date because nodes' clocks may be wrong by an hour.
After the period is lengthened, forgotten IDs do not return, so the figure grows slowly. It was first kept in memory, and was overstated. [The ledger now derives it](bug-calls-held-by-a-proxy.md#within_s-after-a-longer-retention-period).
