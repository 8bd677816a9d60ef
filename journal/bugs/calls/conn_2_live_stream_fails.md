# CONN-2: a stream that was live most of the time failed

Found by a model tester. Its destination closed each connection after 22 s.

**Cause.** Only a connection of 30 s reset the 10 minutes without one.

**Fix.** Each connection that was live does.

**Cost.** None.

**Test.** `MeetingRulesTest.StreamThatIsLiveBetweenItsFailuresDoesNotFail`.
