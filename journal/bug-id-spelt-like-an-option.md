# Options and values were told apart by their looks

**Found by** two testers, who tried to break [the fix for IDs that begin with a dash](bug-exit-codes-that-lied.md).

**How it showed.** `escrow close -help` closed an account named `-help`, and `escrow audit -json` called one account sound. Both exited with 0. Yet `escrow cancel --json -- acme --json`, `escrow buy --json --id=--json` and `--id=--` exited with 2, though the manual prescribes those forms. For `--id -h` the message advised `--id=--help`, which is another ID.

**Cause.** The earlier fix let every unknown word be a value, and then guessed afterwards, by the word's text, which of them were slips. So it guessed wrongly in both directions.

**Fix.** `Arguments.forParser` walks the words once, before picocli does. A word that begins with a dash must be an option of the command, unless its place makes it a value. picocli takes `--` for the end of the options even after `=`, so it is now given a NUL for that, which no argument can hold.

**What was rejected.** Refusing `--id -Qx7`, or an account such as `-1001`, would shorten the rule. But release 1.0 took both, and neither can be a mistyped option that acts on the wrong account.

**Cost.** `escrow cancel acme -Qx7` exits with 2 again, as in release 1.0, and says how to write it.

**Tests.** `ArgumentsTest`, and `CommandsIT.anIdThatBeginsLikeTheOptionForHelpIsAnId`. Both had demanded that an unmarked `-hQx7` is a value, which was the bug. They now demand exit code 2 for it, and the old results after `--`.
