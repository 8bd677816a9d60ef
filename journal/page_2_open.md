# PAGE-2: open

Found by a model tester; no fix was attempted. While etcd is down, the dashboard omits failed and drained nodes.

It has no test yet.
