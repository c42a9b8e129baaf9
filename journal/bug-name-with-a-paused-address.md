# Python and TypeScript failed every call if a name's first address was paused

**Who found it.** A tester, on real processes, from an earlier tester's lead.

**How it showed.** One DNS name had a site's three addresses, and the follower at the first was paused. Every call was `unavailable`, though the site served, and Java got its yeses.

**Cause.** Both libraries took a name for one node, and dialled it by name. A paused process's kernel accepts connections, so they never tried a second address. Earlier fixes covered only an address that accepts none.

**Fix.** They follow Java's rule: each address is a node, unless the name has only one in each family. Rotating addresses within one node would not do, since stamps, connections and failures belong to a machine. The certificate and the `Host` header still go by the name. Lookups run in the background, and a failed one keeps the last addresses.

**Cost.** Every 5 s, one call for each site with a name waits up to 50 ms for the lookup. A name with several addresses can be followed 5 s late. URLs with IP addresses pay nothing.

**Tests.** In both libraries, "a name is served though its first address is paused", which failed before the fix, and "a name is followed to its new addresses". The tester's script now gets yeses from all three libraries.
