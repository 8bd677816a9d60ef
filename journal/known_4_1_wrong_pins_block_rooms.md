# Known issue 4.1: wrong pins block rooms

**Open.** Wrong PINs from several addresses lock out rooms with the right PIN: 100 wrong short PINs block a node's entry screen, and about
20 addresses block one call's long PIN on a node.

The developers recorded it in [entry_screen.md](entry_screen.md). No fix was attempted when this test was added.

**Cause.** All callers of a node share a limit, which must also refuse the right PIN (`src/gateway/sip/entry_gate.cc`).

**Expected failure.** `WrongShortPinsOfOtherAddressesDoNotBlockARoom` in `tests/integration/known_issues_test.cc`. It covers only short
PINs.
