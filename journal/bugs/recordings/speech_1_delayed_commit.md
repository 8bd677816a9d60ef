# SPEECH-1: speech that overtook a handover's `commit` was discarded unmarked

Found by a model tester. TCP retransmitted `commit` after the client had closed its old connection: 0.86 s were missing, with `health: ok`.

**Cause.** A pending handover discarded all audio, since the previous connection was assumed to carry it.

**Fix.** `HandoverSpeechMonitor` watches the call's audio streams for the previous connection's packets. The speech after the last one is marked at the commit, or at the end of the session.

**Options.** Marking all pending speech makes each drain `incomplete`. Saving it was the first plan, but the SDK applies a mute during a handover to the previous connection only, so muted speech would be recorded.

**Tests.** `SecondConnectionSpeechTest.MarksTheSpeechThatOvertakesTheCommit`, and its neighbours for the absence of false gaps.

**What remains.** Up to 100 ms stay unmarked, and so does speech while three others speak. The audio feed gets no gap. A mute during a handover can give a false gap if the call's state does not list the speaker.

**SPEECH-1b stays open.** The two connections carry separately encoded streams, so no node can tell a packet that the previous one has delivered from one that it has not. Saving the last 100 ms would repeat speech in ordinary
handovers, and record an earlier SDK's muted speech. Marking them would make ordinary drains `incomplete`. `SecondConnectionSpeechTest.KnownIssueKeepsTheFewPacketsThatOvertakeTheCommit` is expected to fail.

**Second case.** The stricter speech check then failed `rolling_restart.toml` on real processes: one packet was missing at about a quarter of the handovers. The synthetic client sends on one connection at a time, and its first packet overtook the `commit`. The simulator had kept the two in order. A connection that has had at most five packets now saves them at the commit. `SecondConnectionSpeechTest.KeepsTheFirstPacketsOfAClientThatSendsOnOneConnectionAtATime` shows it.
