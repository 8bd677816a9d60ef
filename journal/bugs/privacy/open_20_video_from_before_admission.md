# OPEN-20: a new viewer got video and slides from before its admission

Found by a model tester who read the code.

**Cause.** A join started from the keyframe cache, of up to 1.3 s. A static screen's replay has up to 300 frames, and all went to each new viewer.

**Fix.** Each admission limits the cache to keyframes that arrive after it, and the prefetch requests one. A viewer skips a replay whose keyframe is older than its admission, and gets the still picture that follows. The cache is judged by arrival time, because a few milliseconds between two nodes' clocks would otherwise refuse the keyframe that the join has requested.

**Test.** `StartupLatencyTest.JoinerOfACreatedCallGetsNoVideoFromBeforeItsJoin` and `VideoPathTest.SendsOnlyTheCurrentSlideToAViewerWhoWasAdmittedLater`.

**Cost.** A joiner can wait for a sender's keyframe limit, where it used the previous joiner's keyframe. In one simulated run each of `peak_mix.toml --load 0.2`, `join_ms` rose from 244 / 708 to 322 / 1,084 (p50 / p99), and keyframe requests from 280 to 393. The two binaries also differ in other commits. A static screen that ignores keyframe requests, and has no still picture because it exceeds 4096 x 2304 pixels, reaches a late viewer only with its next keyframe.

**Narrowed.** The first fix applied to every join, and `PlannedClusterTest` then failed: the extra keyframes of a ramp raised the measured load to 60%, over the 56% limit for new calls. Of seeds 1..40 of that workload, 5 refused a client with the fix. 0.3.0 and a build without the cache limit both refused on 14, 15 and 18, so the planner's margin is also too small without it. My first sample, seeds 1..10, had hidden that. Cameras now start from the cache again in a call whose settings never changed, where the joiner could have entered earlier. Screens never do. That remainder stayed open at first.

**Second attempt.** Without the exemption, the expected failure holds, and `PlannedClusterTest` passed with its own seed. Other seeds were not run. One simulated run each of `peak_mix.toml --load 0.2`, on otherwise equal code:

| | `join_ms` p50 | p90 | p99 | Keyframe requests |
|---|---|---|---|---|
| With the exemption | 240 | 443 | 828 | 283 |
| Without | 328 | 864 | 1,104 | 392 |

The exemption is now deleted. No cheaper fix is known, because a joiner needs either the earlier frames or a new keyframe.
`StartupLatencyTest.JoinerOfAnOpenCallGetsNoVideoFromBeforeItsJoin` shows it. A camera that ignores keyframe requests now reaches each joiner only with its next keyframe.
