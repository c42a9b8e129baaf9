# `escrow reopen` takes an empty file of payments

**Who found it.** A tester, on real processes of release 1.1.0. It is open.

**How it showed.** A failed query left an empty file. The command said that 0 of 0 payments did not match, reopened the accounts and exited with 0. A rerun with the right file blocked nothing, a payment's retry was credited again, and 1,300 units were redeemed of 1,003.

**Cause.** The command accepts a file with no lines, and a reopening cannot be undone. `escrow import` refuses such a file.

**A cure that is untried.** Refuse to reopen if no payment was compared. A steward that really had none then needs some way to say so.

**Test.** There is none yet.
