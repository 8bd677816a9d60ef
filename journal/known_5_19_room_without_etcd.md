# Known issue 5.19: room without etcd

**Open.** A room whose node fails does not resume while etcd is down. One that dials again adds 2 to 3 s at failed nodes.

The developers recorded it in [sip_takeover.md](sip_takeover.md). No fix was attempted when this test was added.

**Cause.** The revocation of the node and the takeover of the room need etcd.

**Expected failure.** `RoomResumesWithoutEtcd` in `tests/integration/known_issues_test.cc`. The room gets its re-INVITE when etcd returns.
The test does not cover a room that dials again.
