# TIME-11: open

Found by a model tester; no fix was attempted. On saturated cores, running composites and recordings lose frames unreported.

It has no test yet.
