# FINAL-2: after a fast restart of the home, moderation does not wait for remote leases (open)

Found by a model tester, on real processes: 6 of 6 runs.

**How it showed.** A removal, a mute or an end answered 200 while a remote edge forwarded the speaker for up to 1.6 s more.

**Cause, from reading.** A node that has just started assumes that the others have seen the latest revocations (`UnconfirmedEdgeTracker`). If all nodes register together, none has.

**No fix was tried, and it has no test.** The tester suggests this: count the lease from the start of the oldest live node.
