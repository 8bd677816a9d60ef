# SPEC-15, SPEC-16: a second path, a BYE before the ACK, and glare

Found by a model tester who read the code, and reproduced by the tests below.

**Cause.** A request that returned on another path got the old response on the old path. A BYE could overtake a lost 200. A caller repeated its re-INVITE as early as a callee.

**Fix.** A request in a dialog gets its response on the new path, and a merged first request gets 482. The BYE waits for the ACK or its timeout. A caller waits 2.1 s longer after a 491, except in a takeover.

**Test.** `SipConnectionLossTest.RespondsToARequestThatReturnsOnAnotherPath`, `SipDialogRulesTest.ByeWaitsForTheAckOfALostAnswer` and `SipDialTest.CallerWaitsLongerThanACalleeAfterGlare`. All failed without the fix.

**Cost.** A server transaction keeps its response as a message too, which about doubles its memory.
