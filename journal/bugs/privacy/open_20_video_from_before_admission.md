# OPEN-20: a new viewer got video and slides from before its admission

Found by a model tester who read the code.

**Cause.** A join started from the keyframe cache, of up to 1.3 s. A static screen's replay has up to 300 frames, and all went to each new viewer.

**Fix.** Each admission limits the cache to keyframes that arrive after it, and the prefetch requests one. A viewer skips a replay whose keyframe is older than its admission, and gets the still picture that follows. The cache is judged by arrival time, because a few milliseconds between two nodes' clocks would otherwise refuse the keyframe that the join has requested.

**Test.** `StartupLatencyTest.JoinerGetsNoVideoFromBeforeItsJoin` and `VideoPathTest.SendsOnlyTheCurrentSlideToAViewerWhoWasAdmittedLater`.

**Cost.** A joiner can wait for a sender's keyframe limit, where it used the previous joiner's keyframe. In one simulated run each of `peak_mix.toml --load 0.2`, `join_ms` rose from 244 / 708 to 322 / 1,084 (p50 / p99), and keyframe requests from 280 to 393. The two binaries also differ in other commits. A static screen that ignores keyframe requests, and has no still picture because it exceeds 4096 x 2304 pixels, reaches a late viewer only with its next keyframe.
