# An ordinary identity provider's keys and tokens were refused

**Who found it.** A tester of release 1.0, on a real node.

**How it showed.** A fresh token got 401 for its first seconds if its issuer's clock was 2 s fast. And `escrow token trust` refused a whole key set for one old key of 1,024 bits, though the manual said that it passes over such keys.

**The cause.** `nbf` had no leeway, and most providers set it to the moment of issue. The key set's filter looked at each key's kind and use, and left its size to a constructor that throws.

**The fix.** A token is good from a minute before its `nbf`. Its `exp` still has no leeway, since a caller can renew a token early but cannot make one older. The filter now asks about the size too.
A key that cannot be decoded still refuses the file, since the copy may be damaged.

**What it costs.** A token that is dated ahead works a minute early.

**Tests.** `TokenClaimsTest.aFreshTokenIsGoodThoughItsIssuersClockIsTwoSecondsFast` and `IdentityProviderTest.aShortKeyBesideAGoodOneIsPassedOver` fail without the fix.
