# CORE-101, OPS-1: a slow disk let unsaved speech grow without bound

Found by two model testers. With syncs of 400 ms on one replica, a stop, drain or crash lost 17 to 27 s.

**Cause.** A track ledger cut a segment every 490 ms, and each append takes two syncs.

**Fix.** The next segment grows while one is unsaved, for up to 10 s.

**Test.** `TrackLedgerTest.KeepsUpWithDisksThatTakeLongerThanASegment`

**Cost.** With a slow disk, a crash loses the time of two appends instead of 0.5 s.
