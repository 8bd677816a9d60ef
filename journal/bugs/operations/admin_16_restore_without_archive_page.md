# ADMIN-16: `ronde cluster restore --lost` never ended if the lost nodes had an archive page

Found by a model tester. Every recording request answered 503, including a start.

**Cause.** A node merges a record copy only after it has read the catalog's record. That read failed for each key of the page, and nothing ever dropped the page.
An undecodable record blocked its three nodes in the same way. The command also waited without end while a merging node needed an absent one, and did not name the absent one.

**Fix.**

- The request drops each page that no awaited node has. The nodes then insert its records from their copies, as after a restore without a backup.
- The merge skips an undecodable record.
- A node whose pass has failed stores the cause. The command exits with 1, and prints the causes, once every merging node has had one for 30 s.

**Rejected.** Dropping a page whose nodes in the backup are all declared lost: it may have moved since, and its nodes may have returned with empty disks. So the request asks every awaited node.
A timeout of the command alone: it cannot tell a large disk from a stuck one.

**Tests.** `LostPagesTest`, and `recording_list.test.js` for the command.

**Cost.** One listing per page, on the node that gets the request. The answer has the new field `delays`.

**Limit.** If a page is lost in the middle of the rebuild, a node that has already reported inserts its records only at its next check.
