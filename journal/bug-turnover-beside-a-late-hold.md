# Turnover makes a late capture use expired units

**Who found it.** A tester, on real processes.

**How it shows.** An account has 1,000 lasting units, and 100 expired ones that are not yet withdrawn. It holds 100, buys and redeems 2,000, and captures. The 100 never expire.

**Cause, by reading.** `LotReplay.capture` takes every inflow since the hold off the balance. The lowest balance since the hold would be the right bound.

**Status.** It is open, no fix has been tried, and it has no test.
