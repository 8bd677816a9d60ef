# C7: open

Found by a model tester; no fix was attempted. A drain just after a replacement reports that leave as `timeout`, 20 s late.

A test with this ID is expected to fail.
