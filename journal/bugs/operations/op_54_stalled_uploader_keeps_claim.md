# OP-54: an uploader whose large requests hang keeps its uploads

Found by a model tester, with a proxy that stalls one node's requests of over 1,400 bytes. A recording was not uploaded within 330 s.

**Cause.** The small `CreateUpload` succeeds, so the node claims the upload, and holds the claim for four timeouts of 30 s. It then claimed again
within 15 s, while the other holders look only every 60 s.

**Fix.** After a failed attempt, the node leaves that recording alone for as long as it held the claim, and at most for 65 s. That covers the next
turn of every other holder, also of 0.2.0. An attempt that fails at once is retried as before.

**Cost.** If no other holder can upload, a long attempt that failed is repeated up to 65 s later.

**Test.** `StalledUploadTest.AnotherHolderMakesSecondAttempt` fails without the fix (run). On real processes, the last of nine recordings was uploaded after 181 s.

**What that left.** The first attempt still lasted two minutes, so the takeover took about three instead of one: `StalledUploadTest.AnotherHolderTakesOverAfterOneMinute`.
A claim has no progress marker, so another holder cannot tell a stalled upload from a long one.

**Second fix.** The uploader can tell. It repeats a request only for 15 s plus the time that the upload had run, since a new attempt then costs less than waiting.
`StalledUploadTest.AnotherReplicaNodeTakesOverAfterOneMinute` was expected to fail, and now passes. A short upload that meets one timeout starts again.
