# PAGE-5: open

Found by a model tester; no fix was attempted. If the lobby's node is drained, Join retries only that node.

It has no test yet.
