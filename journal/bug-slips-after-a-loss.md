# Three slips that the commands for a lost site let through

An independent tester found these by reading. Each test failed before its fix.

| How it showed | The cause | The fix | Test |
|---|---|---|---|
| `./escrow credit acme --all` credited every account | `--all` overrode the names | The command refuses the two together | `CreditCommandTest.aNameTogetherWithAllIsRefused` |
| `./escrow fence` fenced a site that was still serving, if its certificate was expired, revoked or unknown to the operator | A failed handshake counted as no answer | The command refuses while one of the site's addresses answers with an untrusted certificate, and a dry run warns | `FenceCommandTest` |
| `./escrow reopen` blocked `"order-1"` with its quotes, so a retry of `order-1` could be credited twice | The purchase's header drops the quotes, and the file of payments did not | Both use one parser, `RequestHeaders.id` | `ReopenCommandTest` |

**What they cost.** If a stranger has taken over a lost site's address, the operator must order the fence over HTTP, as the refusal explains.
An ID that itself begins and ends with a quote must be escaped in the file of payments, as in the header.

**An independent attempt to break it** found nothing. On real processes, a name with `--all` was refused, and so was the fence of a serving site with a revoked certificate, until its node was stopped. The change to `reopen` was only read.
