# Known issue 5.16: lost speech on phone

**Changed** by [standby connections](../../decisions/standby_transport.md): two nodes no longer share the link, but a switch can lose one or two packets. That cause was not traced. The rest of this entry describes the time before.

**Partly fixed.** The developers' random seed 518004940 showed a phone that missed a speech packet.

**Cause.** Camera frames were never paced. The old speaker's keyframe, a replay of the new one's and a requested one reached a queue of 12 kB within 0.3 s.

**Fix.** Below 600 kbps, `ReceiveSlot` estimates the backlog of keyframes. One that would raise it above 7 kB is paced, so audio overtakes it.
A single keyframe is not paced, nor is a camera beside a screen.

| Workload | Speech lost | Longest freeze of a phone |
|---|---|---|
| Keyframe requests and a new speaker every 2 s, 96 seeds, before | 12 per million | 618 ms |
| The same, after | None | 405 ms |
| A drain with a new speaker every 1.3 s, 32 seeds, before | 710 per million | 2,032 ms |
| The same, after | 729 per million | 1,379 ms |

**Cost.** In those drains the served share fell from 0.990 to 0.989, measured together with the fix of [5.9](known_5_9_kill_during_drain.md).

**Failed attempts.** Pacing every keyframe lengthened each one's freeze from 374 to 430 ms. Pacing each that follows another started more transcodes.

**Tests.** `three_keyframes_on_phone_link.toml` and `keyframe_burst_on_phone_link.toml` in `tests/faults/regressions/`.

**Still open.** In a handover, two nodes send on one link, and neither knows the other's packets. The expected failure is
`DrainLosesNoSpeechOfPhones` in `tests/integration/capacity/known_issue_metrics_test.cc`.

## The recording

Speech that reached a standby before its `switch` message was discarded without a marker. The recording now gets it (`DiscardedSpeechTest.KeepsTheSpeechThatOvertakesTheSwitchToAStandby`).
Listeners still do not, so the expected failure remains. Between the old connection's end and a delayed `commit`, speech is still discarded unmarked: both connections carry it,
and the new node cannot tell where the old one ended without a new field in `commit`.
