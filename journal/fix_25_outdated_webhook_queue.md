# FIX-25: an outdated webhook queue replaces a newer one

Found by a model tester. After four node failures, the node with the oldest queue returned first, and four newer events were lost without `events.lost`.

**Cause.** An owner that has loaded a queue never reads another copy.

**Open; no fix was tried.** A later copy could be merged by event ID.

**Test.** `LargeClusterKnownIssueTest.OutdatedWebhookQueueReplacesNoNewerOne` is expected to fail.
