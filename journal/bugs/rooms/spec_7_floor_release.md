# SPEC-7, SPEC-17: a room and its node disagreed about the floor

Found by a model tester (SPEC-7), and by reading (SPEC-17).

**Cause.** Any FloorRelease ended the current request. A revocation was dropped after 7.5 s without an acknowledgement.

**Fix.** A release of another request gets error 7. The ID zero, no ID, and the next ID, which a failed node may have granted, still mean the current request. An unacknowledged revocation starts again with the client's next message. The other two parts of SPEC-17 stay: see [the list of deviations](../../decisions/sip_deviations.md).

**Test.** `FloorSessionTest.ReleasesOnlyTheRequestThatItNames` and `RepeatsARevocationWhenTheClientReturnsFromAnOutage`. Both failed without the fix.

**Cost.** A comment claimed that some devices release with an earlier ID, without a source. Such a device now keeps the floor until another share starts.
