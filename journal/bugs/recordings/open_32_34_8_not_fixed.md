# OPEN-32, OPEN-34 and OPEN-8 (not fixed)

A model found all three by reading the code. No fix was built; these are the reasons.

| ID | Symptom | Why it stays | Test |
|---|---|---|---|
| OPEN-32 | While etcd is down, `recording.not_saving` arrives only after the outage. | A webhook is sent from the committed outbox, which gives events their order and their IDs. An uncommitted one could follow `recording.stopped`, or never get its `recording.saving`. The participants and the log are told in time. | `UnconfirmedResumeTest.KnownIssueSendsNotSavingDuringAnOutage` |
| OPEN-34 | If the controller has failed when the meeting ends, up to 10 s of frozen picture follow `stopped_at_us`. | Without a controller, the encoder cannot tell an empty call from one with muted participants. Cutting the segments afterwards would withdraw what was listed as saved, by an estimated time. | `UnconfirmedResumeTest.KnownIssueEndsTheVideoWithTheMeetingWithoutAController` |
| OPEN-8 | In a large outage, a backlog of stopped recordings with two copies waits 15 minutes for its repair. | It takes a third failed replica to lose a segment, which is beyond the promise of two. Without the delay, the survivors copy a third of all data during their failover. | `RepairLoadTest.KnownIssueTwoFailuresDuringAZoneOutageLoseNoSegment` |

OPEN-8 was [fixed later](open_8_repair_waits_for_a_zone.md).
