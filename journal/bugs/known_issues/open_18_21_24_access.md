# OPEN-18 and OPEN-21 to 24: removals and restrictions that do not hold

Found by a model tester who read the manual. All but OPEN-22 are reproduced in `access_known_issues_test.cc`. No fix was built; these designs were rejected on paper.

| ID | How it shows | Design | Why not |
|---|---|---|---|
| OPEN-18 | After a restore, nodes that are cut off from the control hosts keep their leases and a removed participant. | The new generation waits for the old nodes. | A restore would never end if those nodes are destroyed. The lease without monitors cannot expire either, since it carries calls through an outage. |
| OPEN-21 | The PIN of a removed scoped key admits a room. | Store the issuing key with each PIN, link and credential. | The manual rotates a scoped key by adding one and removing the other, which would then revoke a tenant's PINs. It needs a second kind of removal. |
| OPEN-22 | Not reproduced: it needs the disks of 0.2 in a particular state. | | |
| OPEN-23 | A deleted recording is listed again after a restore without any of its disks. | None | Nothing that survives knows of the deletion. The disk that stays away, and the copied bucket, are not reproduced. |
| OPEN-24 | After `ttl_s`, a call with `home_region` starts in another region. | Keep the region after the call's state has expired. | The directory would keep a key for each such ID forever. A regional ID needs no state. |

OPEN-18 and OPEN-21 were fixed later: see [OPEN-18](../privacy/open_18_removal_after_restore.md) and [OPEN-21](../privacy/open_21_removed_key.md).
OPEN-23 has [no fix](../recordings/open_23_deletion_after_restore.md).
OPEN-24 is narrower since [a head stays for its tokens](../privacy/core_103_removal_after_the_meeting.md): it needs a next meeting whose tokens have not joined before.
