# MEDIA-3: the end of an uplink's delay shifted an audio feed's times

Found by a model tester. A regression of the [removal of forward steps](rtp_timestamp_steps.md). Each end of a delay of 0.5 s moved `capture_time_us` back by 0.5 s.

**Cause.** `AudioIngress` follows a delay by 2% of real time. After 15 s, the return to the true transit time exceeded the minimum step of 300 ms.

**Fix.** The minimum step is 2 s.

**Test.** `AudioIngressTest.KeepsThePauseInWhichADelayEnds`

**Cost.** A forward step of under 2 s counts as a pause again, as in 0.3.0.

**Open: MEDIA-3b.** A delay of at least 2 s that lasts for 100 s and ends in a pause still shifts the times (`KeepsThePauseInWhichALongAndLargeDelayEnds`). A second transit time that rises far more slowly would separate the two cases.
