# LOAD-3: concurrent admissions stalled other calls

Found by a model tester. 2,000 concurrent admissions got 503, and other calls lost joins and confirmed data messages.

- Cause: each request sent all settings several times through the control channel, whose messages expire after 2 s.
- Fix: [patches and excerpts](../../decisions/call_write_cost.md), and one shared publication where whole settings are needed.
- Tests: `LargeSettingsTest`.
- Cost: with settings over 2 KiB, a change that the controller cannot pass to an edge needs a read of etcd.
