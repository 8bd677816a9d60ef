# FIX-2: open

Found by a model tester; no fix was attempted. A removed identity that joins and leaves at once uses up a waiting recording, so the meeting is not recorded.

A test with this ID is expected to fail.
