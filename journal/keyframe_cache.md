# Join and switch time

## Problem

On `peak_mix`, `join_ms` was 530 / 1,250 (p50 / p99) and `switch_ms.p99` was 890, against targets of 350 / 1,000 and 500. A browser is connected after
180 ms. Splitting the simulator's samples by viewer, source and cause showed that the rest was the wait for a keyframe. A sender is asked about
once a second, and each joiner asked twice: for 180p under the initial estimate, and for its real layer 55 ms later.

## Options

Simulated: `peak_mix --load 0.4` for 32 s, one run each, with one binary and one switch per change.

| Changes | `join_ms` p50 / p99 / max | `switch_ms.p99` | Keyframe requests |
|---|---|---|---|
| None | 492 / 1,233 / 1,358 | 1,229 | 866 |
| Start video only after the first estimate | 501 / 1,244 / 1,542 | 1,361 | 761 |
| Replay the last keyframe and the base layer | 263 / 1,047 / 1,184 | 636 | 615 |
| Replay, and prefetch during the handshake | 257 / 999 / 1,177 | 636 | 669 |
| Replay, prefetch, first estimate | 264 / 816 / 1,566 | 634 | 501 |
| Those three, and the node as DTLS client. **Chosen.** | 258 / 810 / 1,569 | 634 | 449 |
| Those three, and the keyframe alone if the replay is too large | 264 / 737 / 1,047 | 634 | 501 |

- **Wrong guess: the prefetch is the main gain.** Alone it adds keyframes, because the slot still starts on the small layer. It pays only
  together with the wait for the first estimate, which alone makes things worse.
- **The DTLS role** saves a sender one round trip: a phone's new camera reaches a browser after 462 ms instead of 529.
- **The keyframe alone** was dropped. It improves the figure by showing a still picture for up to a second, and the target is met without it.
- **Replayed frames get RTP timestamps 1 ms apart**, so that a jitter buffer does not take an old keyframe for the stream's delay. I did not
  measure a browser without that.

The whole of `peak_mix` now simulates at 260 / 800 and 848. `uneven_mix` was written afterwards; the two binaries also differ in other commits.

| Seed | `join_ms` before | After | `switch_ms.p99` before | After | `forward_delay_ms.p999` before | After |
|---|---|---|---|---|---|---|
| 31 | 447 / 1,213 | 260 / 810 | 1,101 | 877 | 29 | 40 |
| 32 | 520 / 1,261 | 260 / 989 | 869 | 869 | 1 | 35 |
| 33 | 445 / 1,165 | 263 / 767 | 1,275 | 540 | 34 | 43 |

## Costs

- The checker exempts a replayed keyframe from `forward_delay_ms`, but not the frames after it, which are up to 1.3 s old. They show in p99.9 under
  heavy churn. On `peak_mix` p99.9 is 1.5 ms.
- Seed 32 fails the quality gate before and after (`frozen_tile_share` 0.0028 and 0.0022). The flagged tiles are phones and screens, whose
  keyframes take 200 to 240 ms on their uplinks.

## Not solved: `switch_ms.p99`

| Switch on `peak_mix` | Share | Median |
|---|---|---|
| A phone's main view becomes a phone | 1.4% | 868 ms |
| A phone's main view becomes a room | 0.8% | 613 ms |
| A new screen share | 0.5% | 521 ms |
| A phone's main view becomes a browser; a browser's grows to 720p | 32% | 456 ms |

The first row alone is above 1%, and cannot meet 500 ms with a fresh keyframe. By calculation, the speech, the request and the keyframe each
cross a 40 ms link, the sender needs a frame interval (67 ms), and 6 kB take 200 ms up and 160 + 40 ms down: 587 ms without any speaker
detection, which takes about 250 ms. Requesting a keyframe at the first syllable would hide most of the detection, but every interjection would
then occupy a phone's uplink for 200 ms. It was not built.
