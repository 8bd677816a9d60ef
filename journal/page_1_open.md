# PAGE-1: open

Found by a model tester; no fix was attempted. The dashboard shows only a call's first 100 recordings.

It has no test yet.
