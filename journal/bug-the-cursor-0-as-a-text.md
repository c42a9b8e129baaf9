# Bug: Python and TypeScript refused the cursor `"0"` in a divided cluster

Status: fixed.

**Found by** a tester.

**How it showed.** `events(site, "0")` was `invalid: after must be 0, …`. A divided cluster's cursor is a text, so a program that stores it begins with that one.

**Cause and fix.** Both asked whether `after` was truthy, and `"0"` is. They now compare it with 0 as a number and as a text.

**Tests.** `test_retries.py` and `retries.test.ts`, "a divided feed starts at 0 as a number or a text".

A tester's reading then found a like mistake. TypeScript sent a `null` in a query as the text `null`, so `events` with `account: null` silently read only the account of that name. It is now left out, and the same test shows that.
