# GATE-1: a drain dropped a room's speech

Found by a model tester. A telephone that took 1.5 s for the re-INVITE lost that speech from the recording and the feed.

**Cause.** The next owner's generation superseded the old one, which then ignored the packets that the room still sent to it.

**Fix.** A room that is being handed over passes its audio until the session ends. Mutes and removals still apply to it.

**Test.** `DiscardedSpeechTest.DrainKeepsTheSpeechOfARoomUntilItAnswersItsNextOwner`

**Cost.** None.
