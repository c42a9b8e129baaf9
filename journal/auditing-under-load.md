# Auditing an account that is in use

**How it showed.** At 30 units a second, `audit` said `unsound: iad holds 334550, but the balance says 334549`. It compared two readings that were taken at different moments.

| Option | Verdict (argued) |
|---|---|
| Read again until they agree | That is what it did. A busy account never agrees |
| Call every disagreement `unchecked` | It could then find nothing, and pass no busy account |
| Have the ledger take a snapshot of all sites | The balance is such a reading already, and the audit is meant to check it from outside |
| Read the sites between two balances | **Chosen** |

A site may differ from the two balances by what was bought and spent between them. For a still account that is zero, so the check is as exact as before. For a busy one, an error smaller than that turnover goes unseen.
Rights can also pass through a site, so a larger difference is only read again. An account is `unsound` if a balance does not add up, or if it stands still and its last two readings find the same difference.

`AuditUnderLoadIT` audits an account five times while three sites spend it.
