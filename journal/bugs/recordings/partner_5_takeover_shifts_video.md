# PARTNER-5: a takeover by a partner with a slower clock shifted the recorded video

Found by a model tester, on real processes. With 30 s of skew, the video began 30.6 s into a recording of 17.6 s.

It is [SKEW-4](../cells/skew_4_composite_ahead_after_takeover.md), which has the cause, the fix and the tests. The tester's script holds with that fix.
