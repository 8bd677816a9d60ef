# Known issue 5.24: probes harm slow links

**Open.** The developers recorded it in [bandwidth_estimation.md](bandwidth_estimation.md). All figures are from `DownlinkSimulation`, seeds 0 to 99.

**Cause.** Detection probes take 11 kbps. Audio takes 59 kbps, so on a link of up to 70 kbps one probe has not drained before the next.
With 400 ms of jitter, the estimate of a 300 kbps link also exceeds 360 kbps in 35 seeds.

| Failed attempt | Longest audio delay at 60, 65 and 70 kbps (ms) | Why it was not kept |
|---|---|---|
| Unchanged | 1,598, 1,459, 1,303 | |
| Below 100 kbps, the interval grows with the delay that the last probe met | 1,598, 1,437, 179 | Full quality returns after up to 8.6 s instead of 4.1 s |
| Below 80 kbps, no probe for up to 8 s while packets wait over 100 ms | 1,599, 1,049, 600 | With 200 ms of jitter, video returns after up to 21 s instead of 6.5 s |
| The same from 30 ms | 1,599, 866, 346 | With 50 ms of jitter, after 22 s instead of 5 s |
| A delayed train raises the estimate by at most 50% or 100%; measured together with the first attempt | | Still 35 seeds overestimate |

Jitter and a standing queue look alike in feedback, so a rule that spares the queue delays the recovery.

**Expected failure.** `BandwidthEstimatorTest.ProbesDoNotAccumulateOnLinkJustAboveAudioRate`. It does not cover the jitter.
