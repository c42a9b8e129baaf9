# Every user could read the archive, and a webhook's password was dropped

**Who found it.** Two testers, who each saw one of these.

**Causes.** SQLite made the file with the default mode. The JDK's HTTP client ignores a URL's user and password.

**Fix.** The archiver makes the file itself, for its owner alone, and SQLite gives its other files the same mode. At each start it takes other users' rights from an old archive. The group's stay, so that an operator can still grant access. The webhook sends the credentials by Basic authentication.

**Cost.** A job that read the archive as another user now needs its group.

**Test.** `ArchiveTest.otherUsersCanReadNeitherANewArchiveNorAnOldOne` and `WebhookTest`.
