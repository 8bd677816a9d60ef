# CORE-104: an abandoned join gave a complete recording a false gap

Found by a model tester, without a fault: a client closed its WebSocket during the commit of its join, and the meeting began later.

**Cause.** The cancellation cleared `video_start_time`. But the replicas' copies merge by taking the earliest value, and each routine check merged that back into etcd.

**Fix.** The record counts its cancellations. Of two records, the one with the higher count has the start times. Comparing `video_start_time` with `meeting_time` needs no field, but cannot tell a recording that never had a meeting from a backup that lacks it.

**Test.** `RecordMergeTest.StartTimesOfACancelledJoinStayCleared`.
