# GATE-5, GATE-14: a telephone missed the notice of a stream or an audio feed

Found by a model tester: once on hold, and once by pressing `*6` on entry.

**Cause.** A notice counted as played when it started.

**Fix.** It counts when it has ended. A key's prompt, a hold or the waiting room interrupts it, and it starts again afterwards. `RoomMedia`'s copies of the waiting state and of the notices are deleted.

**Test.** `SipEntryTest.RepeatsAnAnnouncementThatAKeyOrAHoldHasInterrupted`.
