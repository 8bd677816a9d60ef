# CORE-1: open

Found by a model tester; no fix was attempted. If the only participant reloads while etcd is down, the unrecorded time is reported as `no_video`, with `health: ok`.

It has no test yet.
