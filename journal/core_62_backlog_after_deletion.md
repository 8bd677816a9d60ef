# CORE-62: a writer saved its backlog after the deletion

Found by a model tester. A recording was stopped and deleted while a disk was full. Once the disk had space, all three replicas got new files, which stayed until the scrub.

**Cause.** The deletion had removed the recording from each replica's list, and a later append scheduled no check.

**Fix.** A replica checks each recording that is new to it after 3 s, and so finds the tombstone. The local copy of the tombstone was no option: a full disk cannot store it. The files thus still exist for about 3 s.

**Cost.** One more check per replica of each recording.

**Test.** `BacklogHolderTest.BacklogOfDeletedRecordingDoesNotStayOnTheDisks`.
