# LOAD-9: speakers who entered and left exhausted etcd's memory

**Found by** a model tester, on real processes.

**Symptom.** 35 entries a second into one recorded call grew etcd by 2 GiB in 30 s, and the stop got 503 for 16 s.

**Cause.** Each stay on an otherwise unused node appended a ledger to the one record. Each open and close rewrote that record, with 16 attempts and no back-off, and etcd logs the failed ones too.

**Fix.** `TrackRecorderPool` keeps a ledger open for the node's next speaker: while it is uncommitted, and from the node's fourth ledger on for 2 s, doubled with each further one. A node's ledgers thus grow with the logarithm of the
recording's length, whatever the pattern of entries. The count comes from the record, so nothing else must be remembered. Conflicts now back off from the second on.

**Rejected.** A cap on the timeout: entries just beyond a cap of 5 minutes on 100 nodes would still fill a record in a day. Keeping the edge's call alive instead: it does not cover standby-only edges or forwarded streams.

**Cost.** The crash of a node with an idle ledger marks a speech gap. A drain and a stop close such a ledger at once.

**Tests.** `RecordingStopTest.SpeakersWhoEnterAndLeaveShareFewLedgers` and `IdleLedgerDelaysNeitherADrainNorAnAutomaticStop`.
