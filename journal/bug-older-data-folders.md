# A node began to work on a data folder of another release

**Cause.** Nothing said which release had written a folder. A node found out only when it read a record of another version, by which time it had deleted
the working files, the archived log and any unfinished checkpoint. A layout that it could not parse counted as damage, which a node mends by copying from a peer.

**Fix.** The folder's label, which is kept twice, states the versions of the rules, the log and the store. `DataFolder` compares it before anything else is opened,
and refuses with an error that says to start the release that wrote it. A label with no format, as all earlier ones are, is refused too.

**Test.** `ServerTest.aFolderOfAnotherReleaseIsRefusedAndLeftAsItIs` compares every file's bytes and time before and after.

**Cost.** The label gains a member, so earlier releases refuse the new folders as well. A release that can read an older format must also accept its label.

**On real processes.** A node of an earlier commit made a purchase and was killed. This release refused its folder with status 2, and every name, size and time in it was unchanged.
