# The checkers excused more than the contract does

**Who found it.** An audit of the commits before release 1.0, and a review of [the rule on witnesses](bug-a-yes-without-witnesses.md).

**How it showed.** It did not: each excuse could only hide a bug.

**The cause.** Some excuses were added after a run had failed, and were wider than its case. Others dated from when a lone site could sell and refund.

**The fix.**

| Check | It excused | Now |
|---|---|---|
| `HistoryAudit`, `LossesBounded` | A refund that the lost site acknowledged, and a purchase that it acknowledged while cut off | Every yes must outlive the fence |
| `LossesBounded` | Rights beyond the books, up to twice the refunds that were asked for | No more than the refund events either |
| `TrueBilling` | Any lost site's incomplete refund | Only if a second site is lost |
| `Corrections`, `billing_answers.py` | A refund without a verdict in any cut | A minted ID's refund needs one once the faults have stood for a second, if its site is in reach and has witnesses |
| `billing_answers.py` | A cancel's `unavailable` after any unanswered attempt, for ever | Until 500 ms after the attempt, or after the faults that held it up and their second of grace |
| `billing_answers.py` | It gave a cut-off site's forgotten refund a milder name | That is a wrong read or a wrong refusal |
| `timeline.py` | After one move, every site counted as a steward for the whole run | Stewards are followed through time |
| `migration_spots.py` | Any refusal of an aborted export | Only the two right ones |
| `LongBacklogTest` | It no longer showed that a backlog's files go | It does, a retention period later |

An own ID's refund is still not timed in a cut, since callers cannot tell which sites owe it.

**What it costs.** Nothing. No known count of late answers moved.

**Tests.** `CorrectionsTest`, and three new cases of the black-box checker's self-test.
