# FIX-1: open

Found by a model tester; no fix was attempted. The fix of LOSS-8 caused it: a stop does not flush the jitter buffer. After a speaker's audio stalls, a stop within the next seconds discards up to 5 s of speech, without a gap.

A test with this ID is expected to fail.
