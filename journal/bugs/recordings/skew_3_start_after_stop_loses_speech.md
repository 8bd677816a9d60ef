# SKEW-3: a recording that directly followed another one lacked its first speech

Found by the random simulation with regions, in 2 of 500 seeds.

**How it showed.** After a stop and a start within one round trip, the new recording lacked a remote speaker's first packets, without a marker. After a takeover, speech for which the lost cell had no ledger was in neither recording, and had no marker.

**Cause.** An edge held speech for a coming recording only while it knew none. Until it heard of the change, it gave its packets to the stopped recording, which cut them.

**Fix.** An edge holds the last 2 s in either state. A recording with another ID gets what follows its start, or a marker if it is older than 2 s. A recording that returns with the same ID gets only what it has not had.

**Tests.** `IsCompleteIfTheStartDirectlyFollowsAStop`, for a local and a remote edge. The remote one lost 33 packets before.

**Cost.** An edge of a recorded call keeps 2 s of audible packets. A recording that continues that of a lost cell now has a speech gap for the surviving edges' speakers.
