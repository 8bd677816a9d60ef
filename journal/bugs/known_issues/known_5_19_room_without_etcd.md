# Known issue 5.19: room without etcd

**Open.** A room whose node fails does not resume while etcd is down. One that dials again adds 2 to 3 s at failed nodes.

The developers recorded it in [sip_takeover.md](../../decisions/sip_takeover.md).

**Cause.** The revocation of the node and the takeover of the room need etcd.

**Failed attempt.** The first standby took a room over without a claim once its copy was 1.6 s old. In a simulated outage of etcd, the room moved 1.2 s after its node's crash instead of 9.7 s,
but the slowest video still took 9.8 s. A pause of 2 s instead of the crash caused three takeovers of rooms after the pause had ended, each with two owners for 1 to 2 s.
An old copy does not show whether the owner has failed or has replaced this standby, and only the revocation stops a former owner. It was undone.

**Expected failure.** `RoomResumesWithoutEtcd` in `tests/integration/capacity/known_issues_test.cc`. The room gets its re-INVITE when etcd returns.
The test does not cover a room that dials again.

**A second design, not built.** A standby could wait until a quorum of monitors has seen the owner's lease expire, and send its re-INVITE without a claim. The room would order rival standbys by their CSeq, but only if each had its own range.
Two obstacles remain. A node may announce only RTP ports that etcd has committed, and standby ports are committed with the claim. And when etcd returns, the controller finds a dialog with a revoked owner, and gives the room to a second node.
