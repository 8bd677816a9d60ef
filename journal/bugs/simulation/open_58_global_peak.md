# OPEN-58: shed clients, recording gaps and a second copy in `global_peak`

The [run at full size](../../decisions/where_the_time_goes.md) left three effects untraced. It was not repeated.

## 40,477 shed clients

**No node shed anything.** At `--scale 0.03`, 1,092 of 32,874 clients counted as shed, which is 3.3% against 3.8% at full size. One event of 8,000 rooms without media had exactly 8,000.

**Cause.** A rendition outside the media sample holds its first picture, which stops its output. It counted every later picture as missed, and told its viewers `node_overloaded`.
On real nodes with a media sample, the same count could start shedding.

**Wrong guess.** I first changed only the compositor. 134 of 89,720 clients remained: phones with a transcode of a room, which sends packets even without media.

**Fix.** A suspended encoder misses no pictures. The count is 0 at `--scale 0.03`, and on two cells of 200 nodes with 179,184 clients.

**Test.** `MediaSampleTest.RenditionsWithoutMediaAreNotReportedAsOverloaded`.

## 118 gaps of up to 9.7 s

| Run | Gaps at the two failed nodes | Gaps at a recording's end |
|---|---|---|
| `--scale 0.03` | 11, of up to 1.0 s | 66, of under 0.9 s |
| One cell of 200 nodes with `peak_spread`'s calls, no fault | | None |
| Two cells of 200 nodes with `global_peak`'s calls, no fault | | All 12 sampled recordings, 0.2 to 4.1 s |

**Cause.** At the end of a run, all participants leave and all recordings are stopped in the same instant. The composite of an empty call has no frames, and a recording ends when its stop is committed.
So the gap is the stop's latency. Between regions that exceeds the 150 ms from which a gap is listed. With two full cells, each etcd also writes its partner's copies of 89,000 leaves, and is saturated. A stop is urgent, but needs several transactions in a row.

**Not changed.** The gap is true, and holds no media. The latency of a stop on a saturated etcd remains, as in CELL-13. The 9.7 s themselves were not reproduced.

One more recording at `--scale 0.03` had no slot from its start, and said so. A cell of six nodes keeps a sixth of its slots in reserve.

## A stream that entered a region 1.6 times

1.6 copies are a second copy during 3 s of a window of 5 s. A node gets one when it loses contact with its region's first receiver, and should keep it for 2 s.

**Cause of the 3 s, by reading.** The origin ended it at a refresh after ten of its own ticks. The second refresh arrives after nine or ten, so it often took the third.
It also required that the first receiver had refreshed within four ticks, although refreshes are five apart. In one phase of the two, the second copy never ended.

**Fix.** It ends at the second refresh, if the first receiver has refreshed since the copy began.

**Test.** `ChildSetTest.RedirectsSecondChildAtItsSecondRefreshWhateverThePhaseOfTheFirst`.

**Not found.** Why that node lost contact, 4 s after the failed nodes' return. A probe logged each second copy at `--scale 0.03` and in 16 smaller runs. All began within 2 s of the failure itself.
