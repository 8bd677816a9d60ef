# The rung of a room on a changing link

## A freeze after the link drops

A room whose downlink fell to 700 kbps froze for over 5 s. The first guess was the tile order check, since one sender had 400 ms of jitter. The
trace showed a correct estimate after 360 ms, and then seven keyframes at 360p, none of which was decoded: the queue was full, and 360p with
audio and retransmissions leaves nothing to empty it. The room now gets no video, and no retransmission, for a while before the lower rung.

Eight seeds, 12 rooms each, half of them limited for 6 s. Gaps are those above 400 ms.

| Pause | 700 kbps: longest gap | Sum of gaps | 300 kbps: longest gap | Sum of gaps |
|---|---|---|---|---|
| None | 5.85 s | 106 s | 1.39 s | 54 s |
| 200 ms, only if the lower rung already runs | 5.86 s | 77 s | 1.96 s | 51 s |
| 200 ms (chosen) | 0.83 s | 16 s | 1.96 s | 38 s |
| 300 ms | 1.43 s | 24 s | 2.00 s | 35 s |

## Recovery without transport-wide feedback

Loss alone says nothing about spare capacity, so the limit could only expire, after up to 32 s.

| Option | Objection |
|---|---|
| A shorter back-off | It congests a permanently slow room every few seconds. |
| RTP padding or filler NAL units | Without RTX they reach the decoder, and their loss looks like lost video. |
| RTCP APP packets before a sender report (chosen) | A sample arrives only with each receiver report, and a policer hides the limit. |

Only the last was built. In simulation, 720p returns 1.3 s after a 700 kbps limit ends and 2.0 s after one of 300 kbps, and the room keeps
its rung without a freeze for 15 s under either. It was not measured with a real room.
