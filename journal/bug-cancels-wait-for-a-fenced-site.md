# A library's cancel waits for a fenced site

**Who found it.** It was listed as a limit of the libraries' cancels.

**How it shows.** A client that lists a fenced site answers `unavailable` to every cancel of an own ID that no other site has charged.

**Cause.** An own ID is cancelled only once every listed site has said so, and a client cannot tell a fenced site from one that is cut off.

**Status.** It is open. Two cures failed on paper, and none was built.

- Skipping the sites that a survivor's status calls fenced would give a wrong answer. The fenced site may have said yes, and a survivor's cancel speaks only for that survivor.
- A lookup at a survivor finds such a yes, and waits for no fenced site. But it also says 404 when the silent site is only out of this client's reach, and that site would charge a later retry.

Both together should be right. All three libraries would have to read a site's status for that.

**Test.** `LostSiteIT.aClientThatStillListsItCancelsAnOwnId` is expected to fail.
