# PAGE-7: open

Found by a model tester; no fix was attempted. A device that is clicked twice while it opens stays on.

It has no test yet.
