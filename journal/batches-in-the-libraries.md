# Batches in the Python and TypeScript libraries

Status: current.

**The problem.** Both libraries made one HTTP request for each call, and spent nearly all of their time on those. `POST /v1/batch` takes many calls at once, but the rules for retries, failover, moved jobs and tokens are all written for one call.

## The design

**Merge at the bottom.** Attempts at one node are gathered just before they are sent, so every rule above still sees one call, and none is written twice. TypeScript gathers those of one turn of the event loop, and its `batch` only makes the calls together. Python gathers for 2 ms once more than eight threads are calling a node.

- Only attempts with the same token, and with at least 1.5 s left, share a request. Its stamp promises the soonest of their deadlines.
- Calls that another site decides, and purchases, are kept apart from local ones, since a batch is answered when its slowest call is. A redemption that turns out to need rights still holds up its request. That is why a few calls go alone.
- A node that answers 404 or 413 has counted nothing, and gets single calls for a minute.

**Python's `batch` cannot have a thread for each of 10,000 calls.** It makes the first attempts in requests of 1,000. A yes is final, and so is a refusal that no other site or token could change. Every other call goes on by the ordinary path, on at most 64 threads, whose attempts merge again. A second loop of retries for whole batches would be faster when most calls fail, but would repeat the router's rules.

## Measurements

The demo and the caller shared three cores of a crowded machine, so only the ratios mean much. Each cell has three rounds of one process, and the new code ran first.

| | Before | After |
|---|--:|--:|
| Python, 256 threads, calls a second | 707; 684; 589 | 1,788; 1,403; 1,470 |
| TypeScript, 2,000 calls open, calls a second | 1,046; 2,120; 2,147 | 9,826; 11,136; 7,057 |
| Python, `batch` of 10,000 holds, s | | 2.0; 1.2; 1.3 |

The aim for the last row was 0.5 s, which these cores miss. Its ten requests went one after another, until [a later change](each-call-through-each-interface.md) that also added refunds and balances.
