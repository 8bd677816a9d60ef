# CORE-105: a stop during an uplink stall loses speech without a marker (open)

Found by a model tester. A recording was stopped 3 s into a stall of 4 s. The speech of those 3 s reached the node after the stop, and has no gap.

**Cause.** The ledger closes at the stop, and nothing waits for a speaker whose packets have ceased.

**Not fixed.** A marker for each speaker that ceased within a word would need the session's mutes and leaves in the assembler, also through remote edges. It would
still be false for a sender that stops without signalling, as a telephone with silence suppression does. Waiting would delay such stops by up to 5 s. Neither was built.

**Expected failure.** `DiscardedSpeechTest.MarksTheSpeechOfAnUplinkThatStallsAtTheStop`
