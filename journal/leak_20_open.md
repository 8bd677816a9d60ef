# LEAK-20: open

Found by a model tester; no fix was attempted. After a host's mute and unmute, a reload turns the devices back on.

It has no test yet.
