# LOSS-11: a change of writer discarded the buffer of a storage fault

Found by a model tester. After a reload or a drain within a storage fault of 25 s, 16.5 s were missing as `writer_failed`.

**Cause.** A successor fenced its live predecessor after 1 s, and the predecessor gave up after 7 s anyway.

**Fix.** A successor appends its ledger at once, which fixes the order of several waiting writers. It saves nothing while an earlier writer
answers that it is flushing, which lasts up to 100 s. A first version also told the predecessor to finish. One whose encoder still ran then
overlapped its successor, as `RecordingRandomFaultTest` showed, so such a writer is still fenced.

**Test.** `WriterBufferTest.LosesNothingWhenWritersChangeDuringStorageFault`.

**Cost.** A predecessor that alone cannot save holds back its successor, which reports `not_saving` meanwhile. A stop first ended the flush
after 7 s, which lost the buffer too (`LosesNothingWhenStoppedDuringStorageFault`). Now a cluster with two writable disks keeps such a
recording `stopping` for up to 100 s.
