# ROOM-5: open

Found by a model tester; no fix was attempted. With the manual's Kamailio configuration, a room behind NAT has no audio after a crash or a drain.

It has no test yet.
