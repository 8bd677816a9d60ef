# OPEN-50: a media thread without CPU time for 1.2 s aborts the node

Found by a model tester who read the code. `ThreadedTransportDeathTest` reproduces it with a sleeping thread. It is intended, and unchanged.

That thread's clients get no media, while the main thread's heartbeats and pongs say that the node is healthy. Nothing else would move them, and the
promise of video within 3 s leaves 1.2 s for detection (`src/base/failover_budget.h`). A node whose main thread stalls is revoked after 600 ms.
A pause of the whole process does not count, because the check counts its own runs.

Moving the thread to another core was considered, and not built: `sched_setaffinity` waits for the stalled core, so it would stall the main thread too.
