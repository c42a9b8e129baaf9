# In a cut, TypeScript's cancels and withdrawals queued behind far calls

**Who found it.** A tester, on real processes.

**How it showed.** With one URL and 400 calls a second for a site that was cut off, 55 of 75 local cancels took over 2 s, as did withdrawals.

**Cause.** The earlier fix for redemptions kept separate connections for local calls, but did not mark these as local. Nor did it mark `getHold`, lookups of locally minted IDs, `events` or `accounts`.

**Fix.** All are marked. The last two get connections of their own, since a feed's readers wait for a second and could crowd out redemptions. Purchases, refunds, freezes and lookups of own IDs may need other sites, and stay with the far calls. Python does not limit its connections.

**Cost.** A client can have 768 connections in use to a node, up from 512.

**Test.** "local calls do not queue behind calls that wait for another site", which now makes seven kinds of call. In the tester's script, the slowest cancel now takes 216 ms.
