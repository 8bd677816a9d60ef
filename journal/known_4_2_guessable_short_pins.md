# Known issue 4.2: guessable short pins

**Open.** Guesses of short PINs are limited per node, not per cluster, so a caller can guess one in a large cluster with many PINs.

The developers recorded it in [entry_screen.md](entry_screen.md). No fix was attempted when this test was added.

**Cause.** Each `EntryGate` counts on its own.

**Expected failure.** `LimitOfWrongShortPinsDoesNotGrowWithTheNodeCount` in `tests/integration/known_issues_test.cc`.
