# Bounding what one call costs etcd and the control channel

## Problem

Model testers filled etcd from one call in 190 s, and stalled other calls with 2,000 concurrent admissions. Each change wrote all settings (up to 256 KiB) and all results of the last
10 s (up to 60 KiB). It then sent the settings to the API's node, back to the controller, to each edge, and after 500 ms to every node.

## Options for etcd

| Option | Outcome |
|---|---|
| Only a token bucket | Calculated, not built. 2,000 admissions one after another write 160 MB. A rate that admits them lets seven calls fill etcd. |
| One key per identity | Not built. An end or an admission of all changes thousands of keys, and a transaction has 128 operations. |
| A log of changes under their own keys | Not built. It is linear, but another cell's copy takes several transactions and deletes first, so a takeover could find the old base without its log. |
| A cumulative patch in the head, with a token bucket | Chosen. The head is the last write of each copy, and the patch applies to any version from its base on, so there is no new recovery rule. |

The patch is not linear. With settings of size S and changes of size c, a transaction costs about the square root of 2Sc: 4 KB for an admission among 2,000, and 22 KB for 1 KB of
metadata among 240. Concurrent changes share it. S has a limit, and the bucket bounds the rest.

**Wrong guess:** I expected 15 changes of 1 KB per second to fit at the largest settings. Over 200 s it is 11, the burst included.

A call that has written less than 1 MiB beyond its rate stores what 0.3.0 stores. Otherwise the settings' key has version 2, so that a node of 0.3.0 refuses the call instead of
overlooking a removal in the patch.

## Growth

Concurrent admissions in one `CallStore`, in simulated time. One run each on a saturated machine, so the CPU times are rough.

| Admissions | Bytes written | CPU ms with a copy of the settings per command | With one copy per transaction |
|---|---|---|---|
| 200 | 32,783 | 9 | 2 |
| 500 | 118,805 | 26 | 8 |
| 2,000 | 1,237,453 | 381 | 80 |
| 5,000, near the limit | 2,773,522 | 3,072 | 997 |

The bytes per admission stop growing at about 600, once patches start. **The CPU time is not linear:** each command still compares and sums all entries. The limit of 256 KiB bounds that to about 30 ms per transaction.
Linear time needs commands that return a patch.

## The results of commands

The head kept every result for 10 s, and refused the 2,049th command, also a removal. It now keeps 32 and those of the last transaction. The store keeps the others in memory.
The head has the latest request time among the dropped results, and a successor answers 503 to an unknown command that is not newer. That costs 503s only when a controller changes during a burst.

## Priority

Within a call, restrictions do not overtake waiting commands, because a moderator's "readmit, remove" must keep its order. Instead the refusals empty the queue at once, and a full transaction is followed without a pause.

## The network

An edge's patch starts at a version that the controller has had itself, since a value can change and change back between two others. The notice to the composites needs only the changed identities: a missing entry forbids nothing.
