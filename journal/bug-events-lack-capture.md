# Python's events did not tell a capture from a redemption

**Who found it.** A tester, by reading.

**How it showed.** `Event` had neither `capture` nor `held_at`, which the feed sends.

**Cause.** The library drops the members that it does not know. TypeScript passed both on, but its type lacked them.

**Fix.** Both libraries declare them, at no cost.

**Test.** `test_an_event_tells_a_capture_from_a_plain_redemption`.
