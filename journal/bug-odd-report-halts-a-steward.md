# One site's impossible figures halted its steward for good

**Who found it.** A review of release 1.0, by reading.

**How it showed.** A test made one site count a loan that it had never had. Its next report broke an invariant in the steward's book, which threw in a committed entry. Every replica would halt there at each start, and the heir would get the same report.

**Cause.** `Book.setOut` checked a peer's figure as if it were the steward's own reasoning.

**Fix.** From version 12 the book keeps the negative figure, and an account that has one is in doubt (`Doubts`). Its steward pays, refuses and places nothing for it, gives no balance, and raises an alarm. The doubt follows from the book, so it ends by itself with a report that adds up, or with that site's fence.

**What was considered.** Dropping the report would leave the steward a witness of a sale that it had not recorded. Catching any exception around an account's work would keep half-made changes to queues that all accounts share.

**Elsewhere.** The ledger's other checks concern its own state, such as a hold that frees more than was reserved, and they still halt. An exception from a bug in the ledger's own code still stops every replica of its site. Wrong figures that remain possible are not noticed.

**Cost.** A review looks at a set that is normally empty. The alarm names no account, since any token can read alarms.

**Test.** `OddReportTest`. Its first case was an expected failure before. No real process can be made to send such a report, so it has not been run on one.
