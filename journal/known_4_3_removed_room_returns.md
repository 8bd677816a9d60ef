# Known issue 4.3: removed room returns

**Open.** A removed room that has the call's PIN can dial again under another identity. A removed participant can also return if the removal
expires before its token.

The developers recorded it in [call_settings.md](call_settings.md). No fix was attempted when this test was added.

**Cause.** A removal names an identity, and a PIN has none.

**Expected failure.** `RemovedRoomCannotDialAgainWithItsPin` in `tests/integration/known_issues_test.cc`. It does not cover the expiry.
