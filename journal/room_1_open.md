# ROOM-1: open

Found by a model tester; no fix was attempted. A firewalled room without a proxy is left in a dead call by a second drain.

A test with this ID is expected to fail.
