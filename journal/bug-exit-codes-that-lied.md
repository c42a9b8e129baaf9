# Commands exited with 0 and had not done their work

**Who found it.** Testers of release 1.0, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `escrow cancel acme -hY8m…` printed its help and exited with 0, for a charged ID. Six other commands did the like. One base64url ID in 4,096 begins so | picocli read the word as `-h` and more short options, and a request for help turns its other checks off | The parser knows no short option, `-h` is spelt out for it, and a word that is no option is a value, which [proved wrong](bug-id-spelt-like-an-option.md). Help beside any other argument exits with 2 (`Arguments`) | `ArgumentsTest`, `CommandsIT.anIdThatBeginsLikeTheOptionForHelpIsAnId` |
| `escrow hold … && run-job` started an unpaid job, if the ID's earlier hold had closed | Every reply that was no problem counted as a yes | `hold` exits with 3 unless the hold is open | `CommandsIT.aHoldWhoseIdHasClosedIsRefused` |
| `escrow events > FILE` exited with 0 on a full disk | `System.out` swallows errors. Every other command had the same flaw | `Main` asks the stream after each command, and turns 0 into 1 | `CommandsIT.aCommandWhoseOutputIsLostFails` |

**What was rejected.** Turning off clusters of short options was tried first, but picocli still refused `-hQx7` as an account.
Taking every unknown word for a value is a single setting. But `escrow freeze --account=acme` would then freeze an account of that name, and exit with 0. So a word with two dashes is an account only after `--`.
Lost output does not exit with 4, which means "run it again", since a `buy` that minted its own ID would then count twice.

**Cost.** `escrow events --follow | head` now ends with 1, and `escrow buy acme --help` with 2.
