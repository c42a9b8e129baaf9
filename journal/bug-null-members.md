# `"expires_at": null` got 400

**Who found it.** A tester, on real processes of release 1.0.

**How it showed.** Many JSON libraries write `null` for a field that is not set, and such a purchase was refused as `invalid`.

**Cause.** `RequestBodies` handed every value to its member's reader. A new hold's `timeout_s` had the same mistake.

**Fix.** An optional member that is `null` counts as absent. A required one is still refused, and so is a member that comes twice. That costs nothing.

**Test.** `NullFieldsTest`. `ExpiryIT` and the spot checks had `null` among their bad values, and now have other values of a wrong type.
