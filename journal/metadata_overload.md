# Keeping etcd out of congestion collapse

## Problem

With [etcd's throughput modelled](simulated_resources.md), the loss of a zone needed 1.06 times its capacity at only 60 nodes. Each moved controller
reads two keys, each refused start of a rendition one, and each touched recording reads and writes its record. Everything that times out is sent again.

## Options

All runs kill a third of the nodes at the peak's load per node, and restart them after 10 or 15 s.

| Option | Nodes | Outcome |
|---|---|---|
| No limit | 150 | 13,000 transactions/s, rising to 76,000. No rendition moved, and the restarted nodes could not register. |
| A window per node, which a transaction leaves after 400 ms; reads merged up to 128 keys | 150 | At most 3,300/s. The free slots were taken within 3 s, and all composites ran 1 s after the restart. |
| The same | 600 | Collapse again: 2,100 transactions/s, but 4 to 5 times etcd's capacity. |
| A window without that exit; 16 distinct keys | 60, with a tenth of etcd and of the window | Chosen. A full window is 0.7 s of work, less than the timeout. etcd peaked at 1.13 times its capacity; recordings moved over 15 s, and all composites ran 7 s after the restart. Stopping all recordings at once lost no segment. |
| No read of a rendition's key when its start is refused | | Dropped: that read releases a key that a late write has left, and a test requires it. |

**Wrong guess: the number of transactions is what matters.** I sized the window for transactions of one key, and let unanswered ones leave it so
that an election would not block a node. Under overload every transaction is unanswered, and the merged reads grew with the retries.

## Not solved

- By the counts of a small run, a zone loss at the peak is about 7 s of etcd's work. Composites cannot all resume within 3 s unless controllers start
  without their two reads.
- The order is not strict. At 150 nodes, 15% of the free slots went to unrecorded composites while recordings waited. Of the slots freed in the next 6 s, 20
  of 26 did too, because a node sees its own first. Refused renditions now wait at least 300 ms unless they are recorded: that made it 12%, and 0 of 33.
