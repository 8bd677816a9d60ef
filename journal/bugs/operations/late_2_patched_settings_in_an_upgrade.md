# LATE-2: a node of 0.3.0 cannot take over a call with patched settings

Found by a model tester on real processes, 3 of 3 times. It is open.

**Symptom.** During a rolling upgrade, a call gets 300 participant updates, and its controller crashes. A node of 0.3.0 takes over, and answers joins, mutes and removals with `data_corrupted`.

**Cause.** A busy call stores its changes as a patch in the head. Its settings then have version 2, so that an earlier controller refuses them and does not lose a removal.

**Not tried.** Patching only when every node reads patches needs a release number in the node records of the cell and its partner. The changelog states the cost.
