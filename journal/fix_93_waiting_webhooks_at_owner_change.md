# FIX-93: waiting webhook events are lost when their owner changes (open)

Found by a model tester. Three meetings took place while the control hosts and one node were down. A node that registered at the end of the outage took the call over.
One meeting had no events, and two were merged.

**Cause.** The previous owner hands over only the departures of its `ReportBacklog`. It did so before [CORE-55](core_55_waiting_webhooks_reordered.md)'s fix too.

**No fix was built.** It must hand over the whole backlog, and the successor may have begun its log by then.

**Expected failure.** `WaitingWebhookTest.MeetingsOutlastChangeOfTheOwner`, in which a drain changes the owner.
