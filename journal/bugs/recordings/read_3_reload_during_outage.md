# READ-3: a reload during an outage of etcd ended the recording

Found by a model tester. The rest of the meeting was not recorded.

**Cause.** The refused joins used up the 10 s for a return.

**Fix.** Edges name the identity of a refused join, and a series of them that begins at the departure prolongs the meeting. See [the decision](../../decisions/meeting_rule.md).

**Cost.** A departure has one more field.

**Test.** `MeetingRulesTest.ReloadThatAnOutageRefusesContinuesTheMeeting`, `RefusedJoinsOfAStrangerProlongNothing`.
