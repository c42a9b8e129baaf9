# Calls that a proxy held, and a 404 that promised too much

We used real nodes with TLS as a caller would: one cluster of three sites and one of a single site, behind nginx 1.22 and HAProxy 2.6.
Each proxy ran with its file from `deploy/`, and again with a file that ignores a caller's hang-up. The machine was crowded, so we judged answers and not times.

## A charge after a 404, with the shipped HAProxy file
We paused a node for 3 s. Callers gave up after 250 ms, and got a 404 or a 402 from another node. In one run behind HAProxy, all 6 calls that had gone to the paused node were charged afterwards.

[Only the caller revives an attempt](only-the-caller-revives.md), but that rule covers calls that have reached a node. These had not: with TLS, a proxy holds the call until the node has shaken hands.
After its connect timeout of 1 s, HAProxy sent them to another node, where they were new. `option abortonclose` should have dropped them, and our first attempt to repeat the fault failed because it did.
A table of ways to send and close showed when it does not: the body comes in a later packet than the headers, and the caller closes cleanly. Python's `http.client` sends in that way.

| Option | Result |
|---|---|
| A long connect timeout | Not tried. HAProxy would still pass the call on in the end |
| Retry only refused connections | Not tried. We know of no `retry-on` value that tells those from timeouts |
| **`retries 0`** | Chosen. None of 6 was charged. When a node was killed, 3 of 373 calls got HAProxy's own 503. A rolling restart still fails none |

A pause that ends before the timeout leaves the same hole at one node: it shakes hands, and the call arrives with a fresh date.
We saw one charge after a 404 in a pause of 0.7 s, with hang-ups ignored, and take this to be its cause. The HTTP door now dates a connection's first request earlier by the length of its handshake.
Dating it from the connection's start would be simpler, but the first call on a connection that had lain in a pool would then look overtaken.

**What remains.** nginx noticed every hang-up, so it keeps its retries. With `proxy_ignore_client_abort on` it too passed calls on after its connect timeout, and they were charged. No node can tell such a call from a new one.
Unary gRPC calls are not dated from before their handshake, and we tried no gRPC proxy.

## `within_s` after a longer retention period
A node kept the figure in memory, and let it grow by a second each second. We knew that a restart overstated it. It was also wrong without one.
Own IDs expire by generations, and each new, long generation pushes out an old, short one. With the period raised from 64 s to 128 s, a charge within the stated 80 s was not found.

Saving the time of the change, as we had planned, would have cured only the restart. The ledger now saves when it entered each of the last 16 generations, and derives the figure from those.
On real nodes, with 16 s raised to 36 s and a restart, all 188 lookups of the oldest charge within the figure found it. A site that joins an older cluster understates the figure for one period.

## What held

| Trial | Result |
|---|---|
| 53 odd IDs and 12 odd accounts through both proxies | No wrong answer. nginx itself answers 400 for a path whose ID climbs above the root, such as six `../`; the header works |
| "404, then redeem" and "402, buy, redeem" | No failure in 1,982 at three sites. At one site, 14 of 2,860 were told `unavailable` in the first two runs, and none of 892 in a later run. We did not trace them |
| `Prefer: wait` while another site was paused for 22 or 35 s | Lookups, and calls with that site's minted IDs, got their yes when it woke. Redemptions that needed its rights got `cut_off`, which is a decision |
| `escrow audit` of a busy account, a nearly empty one and one with duplicates | All 15 findings were `sound` |
| The last release's cluster file, certificates, tokens and library against new nodes, and the new library against old nodes | All worked. Of 17 handmade tokens, those with a number or null in `accounts` or `roles` were newly refused, which the changelog had not listed |
| 44 variants of the cluster file | 21 were read rightly, and 23 were refused with the place of the mistake |
