# The example invoice billed refunded jobs, and its accounts became dates

**Who found it.** Testers, on real processes. One mixed run overbilled 31 of 40 busy accounts.

**How it showed.** A job that two sites had charged and refunded was billed once. A spreadsheet read the account `Mar-1` as a date.

**Causes.** The query took a duplicate's net change off the redemptions, and its `refunded` off the refunds as well. And only accounts that began with no letter were marked as text.

**Fix.** A duplicate's `units` come off the charges. Every account gets the apostrophe, since no list of months and truth values fits every spreadsheet's language.

**Cost.** A program that reads the file must strip the apostrophe from every account, where it had to for some.

**Test.** `InvoicesTest`.
