# OPEN-10: the events of a page are lost with its three disks (now reported, for its largest calls)

Found by a model reading the manual. Three disks are all the copies, so no fix can recover the events. But the receiver was not told either.

A first attempt was rejected on paper: an `events.lost` needs each call's ID and count, and a list of those in etcd would grow with the backlog that pages move out of etcd.

**Fix.** The page's key lists the last entry and the event count of its calls, the largest first, in at most 4 KiB. If the page is lost, an `events.lost` takes the position of each such entry,
and a new page stores those. The list follows the count without a space, so 0.3.0 ignores it. At first the lost page stayed until their delivery, and each successor counted its events in `webhook_events_lost` again.

**Cost.** Up to 4 KiB of etcd for each page of 128 KiB or more. A page is rewritten 30 s after a partial delivery, so `lost_count` can include events that had arrived.

**Tests.** `WebhookBacklogTest.ReportsTheEventsOfALostPage`, formerly the expected failure, and `PageSummaryTest`. `KnownIssueReportsEachCallOfALostPage` shows what remains: a page with more calls than fit.
