# CORE-105: a stop during an uplink stall lost speech without a marker (partly fixed)

Found by a model tester. A recording was stopped 3 s into a stall of 4 s. The speech of those 3 s reached the node after the stop, and had no gap.

**Cause.** The ledger closes at the stop, and nothing looked at the packets that followed.

**Fix.** For 5 s after a stop, the edge computes when each speech packet was spoken. One from over 0.3 s before the stop commits a `not_saved` speech gap.

**Rejected.** A marker for each speaker that ceased within a word is false for a sender that stops without signalling. Waiting for such a speaker delays those stops by up to 5 s.

**Open.** The marker follows the packets. So the stop's answer, `recording.stopped` and an upload that has begun lack it. A speaker whose packets never arrive gets none.

**Tests.** `StalledUplinkTest.MarksTheSpeechThatArrivesAfterTheStop`, and the expected failure `KnownIssueTheAnswerToTheStopReportsTheStall`.

**Cost.** One test of a flag per audio packet, and one commit per stall at a stop.
