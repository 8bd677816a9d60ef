# USE-1: a host's visit to a breakout ended the recording and the stream

Found by a model tester. Everybody came back, and nothing was recorded.

**Cause.** A move counted as the last leave.

**Fix.** The controller of an empty call polls its breakouts. See [the decision](../../decisions/meeting_rule.md).

**Cost.** One request per breakout and one commit each second, for the recording and for the streams, while the main call is empty. A breakout on a node of 0.3.0 counts as a lost connection.

**Test.** `BreakoutMeetingTest`, and a browser test.
