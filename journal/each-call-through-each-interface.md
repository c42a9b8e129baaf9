# Each call through each interface

Status: current.

**The problem.** 10,000 holds from Python took 1.2 to 2 s, against a target of 0.5. Nobody had timed the other calls in bulk. `testing/tools/interfaces/run` now does, and checks every answer.

**The worst gap was elsewhere.** Python and TypeScript never merged refunds or balances, though `POST /v1/batch` takes both. Each held a connection for a round trip between sites, so 10,000 took twenty times as long as from Java.

## Measurements

These are the milliseconds for 10,000 calls that are made together. The holds, captures and refunds are on one account, and the purchases and balances on 10,000. Three sites of one node, with TLS and wide-area delays, shared three cores of a crowded machine with the caller.
Each row is one round on warm nodes (TypeScript's first row had a cold caller), in the order of its library's changes. So differences of under a third mean nothing.

| | Purchases | Holds | Captures | Refunds | Balances |
|---|--:|--:|--:|--:|--:|
| Java, unchanged | 543 | 102 | 70 | 786 | 480 |
| TypeScript before | 931 | 337 | 279 | 14,218 | 11,738 |
| Refunds and balances are merged | 686 | 276 | 287 | 7,367 | 1,073 |
| At most 4,000 refunds and 1,000 balances are open | 649 | 309 | 304 | 1,183 | 3,164 |
| **Each account may have 16 more** | 726 | 418 | 282 | 1,140 | 588 |
| Python, with up to ten requests open | 948 | 270 | 319 | 5,141 | 888 |
| **With up to four** | 1,316 | 345 | 329 | 1,301 | 1,383 |

**The result** is from one run of the tool at `eccc0002`, with three sites of three on eight cores, while the full tests shared the machine. Each cell is the median of five rounds, in milliseconds. Bare HTTP sends 4,000 calls at a time.

| Calls | Interface | Purchases | Holds | Captures | Refunds | Balances |
|--:|---|--:|--:|--:|--:|--:|
| 1 | Java | 267 | 10 | 6 | 321 | 283 |
| 1 | Bare HTTP | 264 | 8 | 10 | 322 | 278 |
| 1 | Python | 268 | 15 | 7 | 323 | 285 |
| 1 | TypeScript | 264 | 8 | 10 | 284 | 275 |
| 100 | Java | 298 | 18 | 16 | 366 | 302 |
| 100 | Bare HTTP | 272 | 10 | 10 | 397 | 288 |
| 100 | Python | 280 | 18 | 17 | 413 | 295 |
| 100 | TypeScript | 283 | 15 | 14 | 403 | 295 |
| 10,000 | Java | 619 | 69 | 91 | 1,017 | 481 |
| 10,000 | Bare HTTP | 1,193 | 145 | 179 | 1,285 | 1,134 |
| 10,000 | Python | 1,438 | 296 | 258 | 1,375 | 1,360 |
| 10,000 | TypeScript | 754 | 430 | 367 | 1,452 | 785 |

Up to 100 calls, every interface waits only for the site or for the wide area. **10,000 holds from Python take 0.3 s.** The earlier Python library was not run on these cores, so its 1.2 to 2 s is no like comparison.

## What was changed

- **Both libraries merge refunds and balances,** and take them in `batch`. They share requests only with their own kind, since they wait longer than other calls. Their answers say nothing about an account's rights, so they earn no [credit](credits.md).
- **Python sends a batch's requests side by side.** The first goes alone, so that a site which decides nothing is left with only 1,000 calls in doubt, as before.
- **Python does less for each call.** It makes a cancel's request only if that is needed, quotes a path only if it must, looks a result's fields up once, and keeps requests in tuples. Against a stand-in that answers at once, a hold fell from 27-38 µs to 14-26, and from 37-58 to 18-26 under a minted ID (five rounds each).

## What went wrong

- **Sending everything at once made refunds four to six times slower than sending 4,000 at a time.** We first looked for something quadratic in the ledger, and its profile showed nothing. A site lets 8,192 of one account's refunds wait. The other 1,808 were `overloaded`, and then paid the libraries' pause of a second and their budget for retries. A node also honours `Prefer: wait` for only 4,096 of one account's calls.
  So Python keeps four requests open, which costs its purchases and balances about 0.4 s. TypeScript counts the open calls (`room.ts`).
- **One limit for all balances tripled their time** on distinct accounts, which the site would all have taken. TypeScript now follows the site's own rule, by which each account has 16 places of its own.
- **A balance asked for a stamp,** so that it could be merged. It then queued behind redemptions for a local connection, which `waiting.test.ts` caught. Only a merged request asks now.

## What is left

A site lets only about 1,000 of one account's balances wait, and 2,000 beyond each account's own 16. Python's `batch` can have 4,000 open, so thousands of balances of the same few accounts are retried. That case was not timed.
