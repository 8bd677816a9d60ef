# PAGE-4: open

Found by a model tester; no fix was attempted. Chat messages that are lost in a failover are shown as sent.

It has no test yet.
