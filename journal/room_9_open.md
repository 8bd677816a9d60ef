# ROOM-9: open

Found by a model tester; no fix was attempted. PIN keys that share a timestamp are lost, and keys on two paths are doubled.

A test with this ID is expected to fail.
