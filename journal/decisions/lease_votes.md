# A cell's lease from the votes of its partner's monitors

**Problem.** [CELL-20](../bugs/cells/cell_20_partner_and_directory.md): a cell stopped its calls and recordings when the directory and its partner's etcd were down together. [The protocol](../../docs/develop/cell-takeover.md#votes) has the rules.

| Option | Outcome |
|---|---|
| The monitors release the cell in their memory | Rejected. A release has no end, so a monitor that restarts cannot outwait it. A lease ends after 1.9 s. |
| Votes replace the lease key | Rejected. Each node would send five times the renewals, and nodes of 0.3.0 need the key. Votes are only requested in a lease's last second. |
| A monitor may vote once it has written the lease key | The first design. All nodes renew at one monitor, so the other four would never vote. A write on their own would count as a renewal, and move the fence and the billed end of a lost cell. |
| A key of its own, written when the partner's node sees a renewal | Chosen. It takes one write per monitor and term. |
| Votes also postpone the release in the directory | Rejected. No change is confirmed without a copy or a release, so the release stays as early as it was. |

**Upgrade.** A node of 0.3.0 fences without consents. Each monitor watches its cell's node records, and stops voting when it sees such a node, which waits 4.25 s before its first fence. A monitor that resumes must rewrite the vote key, which fails after a fence.
This assumes that a majority of the monitors learns of that node's registration within 2.3 s. It can fail only if a node of 0.3.0 starts in a fully upgraded cell whose etcd it reaches while three monitors do not, and the protected cell reaches only those three and not the directory. The model has no such node.

**Wrong guess.** It first seemed enough to refuse votes while an old node is registered. That node could fence and leave, and the monitors would then vote for a fenced cell.
