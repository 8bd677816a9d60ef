# Known issue 2.10: outdated slide

**Open.** A viewer that gets a screen at a reduced frame rate can keep an outdated slide until the next one.

The developers recorded it in [second_freezes.md](second_freezes.md). No fix was attempted when this test was added.

**Cause.** `DroppedFrameBuffer` is cleared at each forwarded frame, but the last dropped frame can reference an earlier one.

**Expected failure.** `DeliversLastPictureOfStaticScreenThatReferencesAnEarlierDroppedFrame` in
`src/pipeline/forwarding/stream_switcher_test.cc`.
