# TIME-8: open

Found by a model tester; no fix was attempted. A standby without a free port claims rooms and hangs them up.

It has no test yet.
