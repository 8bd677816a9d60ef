# SIM-9: a phone's view of a room does not resume without a slot

Seeds 760005609 and 770003988 of the random faults showed it, with one slot per node. After several nodes failed, the room's transcode was refused with `encoder_budget_exhausted`, and the `resume` check failed. The cause was not traced.

**Open.** No fix was built. The workload also fails on d02dd3ae.

**Test.** The expected failures `phone_without_slot_after_crashes.toml` and `phone_without_slot_after_partitions.toml` in `tests/faults/known_issues`.
