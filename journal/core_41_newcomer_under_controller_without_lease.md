# CORE-41: a newcomer's speech was saved into the previous meeting's recording

Found by a model tester. A recorded meeting lost its only participant, etcd was paused, and the controller's node was cut from the monitors. A newcomer on the same edge was told
`recording: false`, and the export had all 20 s of its tone.

**Cause.** A controller without a lease admits participants and publishes states, but updates no rendition. The composite kept its recording and its audio subscriptions, which name edges and
not participants. The newcomer's speech then kept it from stopping as idle.

**Fix.** A controller without authority stops the recorded composite when it publishes that the participants are not recorded. The composite's node still refuses that request from a revoked
or superseded controller. The tester's export now has none of the tone.

**Considered.** An update instead of a stop can start a rendition, which needs authority. A flag on each audio packet would let an edge with an outdated state silence a recorded speaker.

**Cost.** From reading: the composite's viewers get no picture until the call has a controller with authority. A meeting that resumes meanwhile is not saved ([FIX-61](fix_61_resumed_meeting_without_lease.md)).

**Not changed.** If the controller is then replaced before etcd has the pending stop, its successor cannot tell a loss from a leave. It takes a newcomer who joined within 10 s of the last
segment for the recorded meeting, as in CORE-36, and tells it `recording: true`. The tester's script still shows that after its faults end.
`UnrecordedNewcomerTest.IsNotRecordedBySuccessorOfControllerWithoutLease` is the expected failure.

**Test.** `UnrecordedNewcomerTest.IsNotRecordedUnderControllerWithoutLease` fails without the fix.
