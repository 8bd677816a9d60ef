# Known issue 2.4: rendition encoded twice

**Open.** During two overlapping zone partitions, two nodes can encode the same rendition.

The developers recorded it in [random_faults.md](random_faults.md). No fix was attempted when this test was added.

**Cause.** Not traced.

**Expected failure.** `tests/faults/known_issues/rendition_encoded_twice.toml`, the workload of random seed 540011438, violates
`shared_encode`: two nodes encode one composite at once, while `single_writer` holds. It depends on one simulated history, so a pass after
an unrelated change shows no fix.
