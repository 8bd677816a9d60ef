# WEB-10, WEB-11, WEB-12: people who may return were locked out

Found by a model tester. It hit an identity that had timed out, a member whose move was refused, and a reload under `max_participants`.

**Cause.** Only a leave under a lock or a waiting room was remembered, and a return from a refused move counted as a guest.

**Fix.** Timeouts and the limit count too, and the return has its token's right.

**Cost.** A return within 30 s can exceed `max_participants`, if somebody else has joined meanwhile.

**Test.** `MeetingRulesTest.IdentityThatHasJustLeftOrTimedOutPassesTheLockAndTheLimit`, `MemberWhoseMoveIsRefusedDoesNotWait`.
