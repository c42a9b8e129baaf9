# TypeScript sold units with no expiry for an invalid date

**Who found it.** A tester, on real processes.

**How it showed.** `purchase(account, id, 10, new Date("31/01/2028"))` got a yes, and the units never expired. A hold's timeout of `Infinity` became the default. From plain JavaScript, a missing account credited the account `undefined`.

**The cause.** `JSON.stringify` writes an invalid date, `NaN` and `Infinity` as `null`. A node takes `null` for a member that is left out, as callers in other languages need.

**The fix.** The library answers `invalid` for any such member of any call, and throws a `TypeError` for a missing account. Python writes `NaN` as such, which a node refuses, and Java has no such values. The fix costs nothing.

**The test** is "a value that JSON would turn into null is invalid" in `retries.test.ts`, which failed before. The tester's script now stops at that `TypeError`.
