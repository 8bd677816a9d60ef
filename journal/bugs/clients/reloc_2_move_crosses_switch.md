# RELOC-2: a move to a breakout that crossed a switch ended the SDK's call

Found by a model tester, who moved participants while their node was killed or relocated them. Up to 12 of 20 were disconnected with `conflict`. 0.3.0 has it too.

**Cause.** The move's commit closed the standby connection with `conflict`. A client that had sent `switch` meanwhile took that for its replacement by another connection.

**Fix.** A node closes a standby connection with `unavailable`, whatever the cause. The client then resumes, which follows a move, or is refused with the real cause.
A fix in the SDK would not have reached applications that bundle an older one, or other clients.

**Test.** `StandbyTest.EndsWithAMoveThatAResumeFollows`.

**Cost.** The error's code changes. A replaced or removed participant whose `switch` crosses it makes one more attempt.
