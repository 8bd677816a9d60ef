# LEAK-19: open

Found by a model tester; no fix was attempted. A microphone that opens during a join without `can_publish` stays open.

It has no test yet.
