# TAIL-1: late repairs put speech from before the start into a recording (open)

Found by a model tester, on real processes: 4 of 4 calls. Commit a2225053 introduced it, and stays, since the loss that it fixed is more frequent.

**How it showed.** Packets that were lost just before the start were retransmitted after it. The track began with them.

**Cause, from reading.** The new recording's `TrackAssembler` has no loss packet for the repair, so it appends it as an ordinary packet.

**No fix was tried, and it has no test.** The tester suggests this: drop a repair for which the speaker has no loss.
