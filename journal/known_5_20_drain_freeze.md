# Known issue 5.20: drain freeze

**Open.** A drain freezes a phone's view for up to 1.2 s instead of 300 ms. Screens and the cameras of phones and rooms can freeze for about
0.5 s.

The developers recorded it in [drain.md](drain.md). No fix was attempted when this test was added.

**Cause.** Inferred: the new connection starts with a keyframe, which the phone's link needs long to carry.

**Expected failure.** `DrainFreezesAPhonesViewForAtMost300Milliseconds` in `tests/integration/known_issue_figures_test.cc`. Four seeds gave
767 to 843 ms, and 38 to 43 ms without the drain.
