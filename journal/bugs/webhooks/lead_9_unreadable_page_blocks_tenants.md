# LEAD-9: an unreadable page stopped the webhooks of other tenants

Found by a model reviewer by reading, and reproduced in simulated time. While one page of a shard could not be read, each tenant that got another page in that shard was blocked too. The shard neither enforced its limits nor deleted delivered pages.

- Cause: the shard released all waiting tenants together, once every page was read.
- Fix: a tenant waits only for its own unread pages, and a new page is read before one that has failed.
- Test: `WebhookBacklogTest.UnreadablePageDelaysOnlyItsOwnTenant`.
- Cost: none. The limits still do not apply to the tenant of the unreadable page.
