# `escrow reopen` believed its own cluster file

**Who found it.** A tester of release 1.1, on real processes.

**How it showed.** After a steward's fence, the operator's copy of the file had the heir in the lost site's place in `stewards`. `escrow reopen` printed "0 of 0 payments do not match" and reopened the accounts. A payment's retry was credited again, and 1,300 units were redeemed of 1,003.

**Cause.** The command chose the payments to compare by its local file. Nodes refuse such a file, but nothing checked the command's copy. `escrow credit` chose the accounts with lost books in the same way, and took `retention_s` from the file when it read the archive.

**Fix.** A node's status states a digest of its secret, stewards and parts, and its `retention_s`. `OwnFile` is the only way to an account's first steward, and refuses a file that the nodes do not bear out.
The digest ends at the last steward, so a copy that lacks a newly added site still passes.

**What was rejected.** Sending every payment, and letting the steward say whether the account is suspended, needs no file. But it needs every steward in reach, and a dry run could not tell a payment that is at risk from one that is merely unknown.

**What is left.** Nodes of earlier releases state no digest. Against those the command checks only that each suspended site is a steward in its file, which catches this slip but not a wrong secret.

**Cost.** Two more fields in the status.

**Tests.** `ReopenCommandTest` and `CreditCommandTest.aFileThatTheNodesDoNotBearOutChoosesNoAccounts`.
