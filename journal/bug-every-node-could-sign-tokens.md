# By default, every node could sign tokens

**Who found it.** A review of release 1.0, whose manual admitted it.

**How it showed.** After a plain `escrow init`, the `token-keys.json` on any node's disk was enough to make an admin's token.

**The cause.** [Public keys](public-token-keys.md) came later than shared secrets, and were left as an option so that callers could go on signing their own tokens.

**The fix.** `init` makes a key pair unless it is given `--no-public-key`. A running cluster keeps its secret until its operator follows [four steps](../docs/security.md#keys-that-no-node-can-sign-with), since an upgrade must not end its callers' tokens.

**The same mistake elsewhere.** The demo, the benchmark and a node's rehearsal still use a secret. Each makes its own, for a cluster that lives on one machine. Recovering from a dismissal adds a secret only to a cluster that signs with one.

**What it costs.** By [the earlier measurement](public-token-keys.md#which-algorithm), an HTTP request or a gRPC batch takes 1.6 µs more, and a connection's first token 57 µs and not 4.5. So a stranger's forged token also costs a node twelve times as much, and nothing limits those yet.

**Test.** `InitDefaultsTest.byDefaultTheKeysThatANodeHoldsCannotMakeAnAdminsToken` fails without the fix.
