# OPEN-10: the events of a page are lost with its three disks (open)

Found by a model reading the manual, and reproduced by `WebhookBacklogTest.KnownIssueReportsTheEventsOfALostPage`, an expected failure.

No fix was built. Three disks are all the copies, so the events cannot be recovered. An `events.lost` would tell the receiver, but it needs each call's ID and count.
Only the page has those: etcd keeps one short key per page, and a list of its calls would grow with the backlog that pages move out of etcd.
