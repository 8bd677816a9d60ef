# SKEW-4: after a takeover, a recording's speech played before its picture

Found by the regional simulation, seed 72001356: 7.4 s, with a partner whose clock was behind.

**Cause.** Viewers reported composite positions on the lost cell's clock. The new composite stepped its timeline above them, so that they got video at once and in order. The recording took the same capture times, while its speech was on the partner's clock.

**Fix.** The recording omits every step that a viewer causes (`RenditionOutput::GetRecordingOffset`). A handover passes their sum to the successor. After a crash, the successor starts on the cluster clock and the viewers report again.

**Rejected.** Ignoring the report makes viewers wait for the clocks' difference. A generation in composite positions changes the client protocol, which requires zero.

**Tests.** `CompositorTest.RecordsOnTheClusterClockAfterAReportedPositionAndAHandover`, `regressions/composite_ahead_after_takeover.toml`.

**Cost.** One copy of each recorded frame after a step. `ProducerProgress::recording_offset` is appended; a handover to or from a node of 0.3.0 loses it, and the recording then has the step.
