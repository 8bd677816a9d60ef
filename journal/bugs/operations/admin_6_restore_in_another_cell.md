# ADMIN-6: `ronde cluster restore` answered for the cell that received it

Found by a model tester. It reported a complete catalog while the restored cell answered 503.

**Cause.** Requests were routed only by their path.

**Fix.** The request runs in the cell that has its `nodes`. Nodes of two cells, or of a lost or retired one, are refused by name.

**Test.** `CellRestoreRequestTest`.
