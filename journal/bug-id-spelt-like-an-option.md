# An ID that is spelt like an option beside it is refused

**Found by** a tester, who tried to break the fix for IDs that begin with a dash.

**How it showed.** `escrow cancel --json -- acme --json` and `escrow buy --json --id=--json` exit with 2, though the manual prescribes those forms. For `--id -h` the message advises `--id=--help`, which is another ID.

**Cause.** `Arguments.check` finds an unmarked word by its text, and not by its position. `-h` is spelt out before it is checked.

**Fix and test.** Neither has been tried.
