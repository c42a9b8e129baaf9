# Checking the doors against the RFCs

We went through what RFC 9110, 9112, 9457, 6750, 7515 and 7519 ask of a server, from our knowledge of them and not with the texts at hand. `HttpSemanticsTest` and `TokenClaimsTest` hold the results, and the changelog lists what is now refused.

**The rule** was to refuse whatever could change a request's meaning if it were ignored, and to accept the rest. So `If-Match` and `Content-Range` on a write are the same fault as `?dry_run=true`.

**What we undid.** RFC 9112 demands a 400 for a request without `Host`, and we added one. A load script that we already had then got 1,123,200 refusals, since it wrote its requests by hand. A node has one origin, so the header means nothing to it, and only two of them are refused now.

| Kept against an RFC's advice | Reason |
|---|---|
| A long target or header gets 413, not 414 or 431 | The contract gives `too_large` one status |
| An unknown method gets 405, and an unknown transfer coding or version 400, not 501 or 505 | Proxies count a 5xx against the node |
| `If-None-Match: *` on a read is ignored | Nothing may be cached, and a 304 would hide the answer |
| `Content-Type` is ignored | `curl -d` sends a form's type |
| Pipelined writes run at the same time | It is documented, and each has its own ID |
| Problem types are URNs in a namespace that is not registered | The project has no domain, and a relative URI would differ between nodes |

**Keys.** `"job";v=1` is `job` by RFC 9651, but was stored as it stands. Either reading could charge a retry again, so it is refused. An unquoted `job;v=1` is no structured string, and stays a literal ID.

**Audiences.** A token without `aud` stays good, since every token that `escrow` has issued lacks one.

**RSA keys for nodes** are parsed, and then refused with the remedy. Two nodes derive their datagrams' key by ECDH from their certificates, which needs no connection. Deriving it from the cluster's secret would let a dismissed machine forge datagrams. Exchanging it over TLS would leave a node that starts during a cut without keys for relayed packets. An RSA authority works.

**Minted IDs** of a site such as `us-east-1` are not TypeIDs, whose prefixes have no digit or hyphen. Another spelling would change what stored IDs mean, so we corrected the documents, and test the OpenAPI pattern against real IDs.
