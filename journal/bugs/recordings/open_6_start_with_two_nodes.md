# OPEN-6: a start with two live nodes was accepted

**Found by** the simulator's random faults.

**Symptom.** A recording that started while only two nodes ran disappeared when both lost their disks and etcd was restored. The manual promises 429 for such a start.

**Cause.** `CheckDiskCapacity` accepted any start with fewer than three candidates, so the record had only two copies.

**Fix.** It refuses that start with 429. The same run had also lost a resume's uncommitted event in the restore, which this does not change.

**Cost.** A recording cannot be started in advance while fewer than three nodes run.

**Test.** `RecordingStopTest.RefusesAStartWithTwoLiveNodes`.
