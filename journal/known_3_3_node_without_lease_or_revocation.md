# Known issue 3.3: node without lease or revocation

**Open.** While etcd is down, a node that is partly cut off can lose its lease without being replaced, and its composites stop for seconds.

The developers recorded it in [random_faults.md](random_faults.md). No fix was attempted when this test was added.

**Cause.** A revocation needs etcd and three monitors.

**Expected failure.** `tests/faults/known_issues/node_without_lease_or_revocation.toml`, the workload of random seed 540004830, violates
`composite_deadline`: a composite stops for 3,434 ms. It depends on one simulated history, so a pass after an unrelated change shows no fix.

**Why it is not fixed.** A successor needs a new epoch, which is a write to etcd. Letting the node write without a lease is unsafe: three votes are
outstanding, and the revocation that they allow can still be applied when etcd returns.
