# ADMIN-17: a node without `cell` confirmed a revocation that had no effect

Found by a model tester, on real processes.

**Cause.** Such a node ran as a single cluster, with the PINs, calls and usage of its own etcd.

**Fix.** After its registration, it reads the cell table, and joins the cell of its monitors. Staying unready would not do: a registered node is chosen as a controller. A joining cell checks the registered nodes again after it has written the sweep key, so each node either finds that key or is found.

**Test.** `CellCredentialsTest.NodeWithoutTheCellSettingJoinsItsCell`.

**Cost.** One more key in a node's first read. A read of its own at first delayed each start, and changed every simulated history. Under that history, `congestion_during_held_reference.toml` had two late tiles without a flag, which is a fault of `TransitWindow` that is not traced.
