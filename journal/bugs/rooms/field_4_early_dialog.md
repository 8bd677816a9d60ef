# FIELD-4: a request in the early dialog of a dial got 481

Found by a model tester, with a PBX that sends UPDATE while it rings.

**Cause.** A ringing dial was stored without the callee's tag, so no request found it.

**Fix.** It is found by the Call-ID and its own tag. UPDATE, INFO and OPTIONS get 200, an offer gets 491, and other methods 405. None of these ends a dialog.

**Test.** `SipDialTest.AnswersTheRequestsOfAnEarlyDialog`, which failed without the fix.

**Cost.** None.
