# Bug: Python's `ArchiveClient` waited for the name server

Status: fixed.

**Found by** a tester, with a name server that fell silent.

**How it showed.** A call outlasted its timeout, and the archiver could not be reached at its known address.

**Cause and fix.** It dialled by name, in the caller's thread. It now uses `Nodes` as a `Client` does, which looks names up in the background and keeps the last addresses.

**Test.** `test_retries.py`, `test_an_archiver_is_dialled_while_the_name_server_is_down`.
