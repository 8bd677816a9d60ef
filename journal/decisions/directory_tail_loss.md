# Detecting the loss of the directory's last writes

## Problem

The [counters](call_homes.md#a-directory-that-has-lost-data) show a loss only if it includes a recorded raise, and only to the cell that has raised. A directory that is recovered from a
lagging member loses just its last writes. A claim among them gave its call a second home (OPEN-29). A lost end of a protection, or a lost deletion of a PIN, is the same fault.

## Options

Only the last was built. The others were reasoned.

| Design | Why not |
|---|---|
| Raise the counter after each write, and answer then | Two more round trips between regions for each new call. Other cells still learn of the loss only when this one has reached the directory. |
| Compare the directory's revision with the highest one seen | One write of any cell after the restore hides the loss of one revision. |
| Compare the revision of the written key | Another cell may delete that key, which would close a healthy directory. |
| After each outage, grant no claim until every cell has checked its counter | An election looks like a restore. The loss of the leader's region would stop all new calls, since that region's cells cannot check. |
| Ask all cells for the head with each claim | Each cell's etcd gets the reads of all new calls, and each claim waits for a cell that is down. |
| **Each write also rewrites a marker key, and the monitors share the latest** | |

The directory has one history, so the latest write of any cell proves all earlier ones, and a monitor needs only one marker. A cell has 128 of them, because the transactions of a batch must write different keys.
A monitor never rewrites the marker that it checks. A rebuild can lower the revision, so a marker also names the rebuild, which is the upper half of every counter.

## What cannot be detected

Cell B gets no packet from cell A between A's claim and B's own, A does not reach the restored directory before B does, and B has seen nothing later than the backup.
B then sees exactly what it would after an outage without a loss, in which it has to grant the claim. This needs a loss of data and a partition at once. A closes the directory when it reaches it, and the rebuild names the call.

## Cost

Each transaction of the directory has one more read, and each write one more key. A monitor that passes writes on makes up to four writes a second in its cell's etcd, and sends as many messages to each other monitor.
No request waits for these. Writes through a monitor of 0.3.0 have no marker.
