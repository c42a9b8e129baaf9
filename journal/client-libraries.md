# Libraries for Python and TypeScript, and failing over between sites

Status: current.

**Problem.** A trial scheduler in Python had to write its own retries and failover, and the Java library knew one site, so a site's outage blocked each call for 10 s.
The rules for retries are easy to get wrong, and each mistake costs money.

## HTTP, with no dependencies

| Option | For | Against |
|---|---|---|
| Port the Java library's gRPC stream | Batches, and dated attempts, which make a refusal final behind a proxy | About 2,000 lines of core in each language, and a gRPC dependency |
| Generate clients from `openapi.yaml` | No code for the calls | The calls are the easy part. It gives no retries, budget or failover |
| **HTTP with the standard library** | About 450 lines each, and a new call is three | One call at a time on each connection, and undated attempts |

Only the last was built. TypeScript uses `node:http`, since `fetch` rewrites the hold ID `..` out of a path and takes no authority to trust.
Both always quote the `Idempotency-Key`, or the ID `"a"` would be charged as `a`.
Both take an error for a node's only if it has escrow's problem `type`, so that a proxy's JSON is never read as a refusal.

## A refusal after a failover is not a refusal

The plain design returns the first decision from any site. That gives a wrong answer: `iad` charges an own ID and its yes is lost, and `fra` then says `cut_off`.
The contract makes a refusal final only for its own site, so the caller would drop a job that has been paid for.

| What a write does with a later site's refusal | Result |
|---|---|
| Return it | Wrong, as above |
| Return it if no attempt can have reached the first site | Right, but it helps only when connections are refused, and not when a site is frozen or cut off |
| Go back to the first site for the remaining time | Right, but it blocks for the whole timeout in the outage that failover is for |
| **Return `unavailable` at once** | Right and prompt. The caller already has to handle it |

The home site's `cut_off` is not failed over either: that would turn a final refusal into a doubt whenever the next site is out of reach.
Each site gets 4 s, because the slowest election takes 3.5 s, and a needless failover charges twice until the duplicate is returned.

No method mints an ID implicitly. An ID that the caller has not stored cannot be retried after the caller's own crash.

## Installing from git

pip takes a `#subdirectory`. npm 11 parses `#…::path:` but then looks for `package.json` at the root and fails, so the root has a small one that builds and exports `clients/typescript`.
