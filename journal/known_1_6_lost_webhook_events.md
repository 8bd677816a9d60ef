# Known issue 1.6: lost webhook events

**Open.** Webhook events that are not delivered yet are lost if all three nodes with a copy fail. So are those of a node that fails within
about 0.1 s, those beyond 20,000 in a queue, and those undelivered for 24 hours.

The developers recorded it in [webhook_delivery.md](webhook_delivery.md). No fix was attempted when this test was added.

**Cause.** The queue and its copies are only in memory (`src/gateway/webhook/event_owner.cc`).

**Expected failure.** `QueuedWebhookEventsSurviveACrashOfAllNodes` in `tests/integration/known_issues_test.cc`. It covers only the loss of
all copies.
