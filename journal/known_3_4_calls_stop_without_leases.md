# Known issue 3.4: calls stop without leases

**Open.** All calls stop, also those on one node, while three control hosts and half of the nodes are down.

The developers recorded it in [random_faults.md](random_faults.md). No fix was attempted when this test was added.

**Cause.** A node without a lease drops media, because it could have missed a removal.

**Expected failure.** `CallOnOneNodeContinuesWithoutMostControlHostsAndNodes` in `tests/integration/known_issues_test.cc`. The call
continues while only the control hosts are down.
