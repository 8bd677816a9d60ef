# FIX-94: a crash loses the webhook events that wait for a failed node (open)

Found by a model tester. Three meetings took place while the control hosts and one node were down. The controller's node then restarted, and none of their events arrived.

**Cause.** Until all nodes have answered the fetch of the log, `ReportBacklog` is neither copied nor written to the disk.

**No fix was built.**

**Expected failure.** `WaitingWebhookTest.MeetingOutlastsCrashOfTheOwner`.
