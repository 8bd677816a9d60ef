# READ-6, STREAM-1: a live stream broadcast the next meeting

Found by a model tester. A stranger who joined 18 s after the presenter's loss, or 8 s after a long outage, was broadcast.

**Cause.** A stream counted open sessions, which outlast a loss by 20 s and restart that time at a takeover.

**Fix.** Streams use the rule of recordings, and the entry that does not continue the meeting stops them. See [the decision](../../decisions/meeting_rule.md).

**Cost.** After a controller's failure, a streamed call refuses new participants until an earlier one is back, for at most 5 s. The head has one more field while a stream is active.

**Test.** `MeetingRulesTest.NewcomerAfterALossIsNotCovered`, `LiveStreamTest.EndsWithAMeetingThatAnOutageHasEnded`.
