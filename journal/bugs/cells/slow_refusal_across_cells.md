# A change took over 5 s to be refused without etcd

Found by the simulator, in about one regional seed of 300: `was not refused promptly without etcd`.

**Cause.** Timeouts added up. The lookup of the home took 1.5 s. The home then waited 1 s for its check of the head, and 2 to 3 s more in the route. A stop whose home was unknown waited for the local cell, and only then asked the others.

**Fix.** After a slow check, the home reads etcd again beside the route, and refuses the change if that read fails too. A search for a change's recording asks the other cells after 250 ms.

**Tests.** `CellRefusalTimeTest.*`: 5.9 s and 3.2 s before.

**Cost.** In a deployment, a change outlasts 2 s without etcd instead of 3 s. Its outcome is unknown after a 503, as before.
