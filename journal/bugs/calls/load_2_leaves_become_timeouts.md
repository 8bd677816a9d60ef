# LOAD-2: leaves during an outage became timeouts

Found by a model tester. Of 600 leaves on one node during an outage of etcd, 400 were reported as timeouts, 20 s late. Refused joins displaced leaves in the same way.

- Cause: an edge repeated its first 200 departures until they were committed, so the controller never heard of the others.
- Fix: each request has all waiting departures, which are at most 5,000.
- Test: `CommittedSessionTest.ManyLeavesOfOneEdgeDuringAnOutageAreNoTimeouts`.
- Cost: larger repeated requests during an outage.
