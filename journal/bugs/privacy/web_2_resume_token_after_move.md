# WEB-2: a resume token from before a move outlived the leave

Found by a model tester. A participant was moved, left the destination, and resumed with its first token. It entered the locked destination, past the tenant's limit.

The source keeps a move for 3 hours, and cannot know that its session has ended elsewhere. The destination deleted the session, and with it the only evidence.
A moved session's leave now keeps a tombstone with its move number, which later sessions of the identity inherit, and a follower at or below that number is refused.

Test: `BreakoutsTest.ResumeTokenFromBeforeAMoveEndsWithTheLeave`. Cost: one small key per identity that leaves after a move, for 2 hours.
