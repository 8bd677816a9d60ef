# PARTNER-2: speech after an unmute has no gap while the speaker's region is cut off (open)

Found by a model tester. The unmute got 200 during the cut, and the feed lacked 5.6 s without a gap. The client had not been told of the unmute.

**Probable cause.** The edge discards the packets by its last known mute, before it would mark them as dropped.

**Possible fix.** Without a lease, the edge marks the packets that only a moderator's mute discards.

**Expected failure.** `CellAudioFeedTest.KnownIssueAGapCoversSpeechAfterAnUnmuteDuringAPartition`
