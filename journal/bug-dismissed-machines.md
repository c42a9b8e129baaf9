# A fenced or retired machine kept its power

**How it showed.** After "Losing a site" had been followed to the letter, one greeting from a lost machine to each node made every node of every site unready.
By the guarantees' own account a retired node could stop its site, or have a third one fenced. Both kinds of machine could still mint an admin's token.

**Cause.** Reports of sites' sizes, beacons and relayed packets were taken from fenced sites. The guide did not say to revoke a fenced site's certificates, nor to replace the token key after a retirement or a fence.
Operators' commands also sent the admin's token to a fenced site's addresses, where its old certificate was still accepted.

**Fix.** A node drops all three from a site that it knows to be fenced. It cannot know that while it catches up, nor can it tell who minted a token, so both procedures now end with `escrow init --dismiss`.
That revokes the machines' certificates, adds a token key, and marks the earlier keys as exposed. An exposed key's tokens give no orders, and every node raises an alarm until that key is retired.
Operators' commands trust only the keys in `nodes.pem`. Public keys for tokens would spare callers the change, but [cost too much to check](security.md#tokens).

**Tests.** `DismissalIT` follows both procedures on real nodes, and then switches the machines on again. `StolenNodeTest` and `PeerNetworkTest` show a fenced site that has not been dismissed.

**Cost.** Each retirement or fence means new tokens for all callers. A dismissed site that comes back is no longer told of its fence, though no new token works there.
Callers other than those commands still accept the old certificate at the old addresses, so the procedure takes those out of their lists.

**Rerun.** With the same greetings from a fenced site that had not been dismissed, all four real nodes stayed ready, and a redemption got its yes.

**An independent attempt to break it.** The greetings were sent again in the present format. All four nodes greeted back, so they had read them, and all stayed ready.
Any machine with a listed key could keep one unweighed connection for each run that it invented, and got a copy of every message on each. A peer now keeps only its three newest (`PeerNetworkTest`).

**A node that was renamed in place** kept a certificate for a name that no file lists, which is how a newer node is recognised. So it was believed about the size of its site, and could make the site unready.
Now such a certificate must be in `nodes.pem`, or be dated after all that are. `escrow init` dates each new certificate after those in the list, even if its own clock has gone back by up to 12 hours.
`PeerNetworkTest.aNodeThatWasRenamedCannotPassForANewerNode` failed before, on real sockets with TLS. No format changes.
