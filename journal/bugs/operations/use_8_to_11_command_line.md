# USE-8 to USE-11, OPEN-42: the command line and the package

A model tester found the first four as a new user. A model found OPEN-42 by reading.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| USE-8 | `ronde recording list` counted the wait for the meeting as duration. | The summary had only the time of the request. | It has `media_started_at_us`. | `MediaStartTest`, `recording_list.test.js` |
| USE-9 | `event.location` of `recording.uploaded` was undefined. | The manual omitted the object `upload`. | It names it. | `WebhookManualTest` |
| USE-10 | `ronde call join` refused an HTTPS server. | The WebSocket client had no TLS. | It uses the TLS settings of the API client. | `LocalClusterTest.CommandsSendTheApiKeyOnlyToATrustedCertificate` |
| USE-11 | The packaged manual had a broken link. | `examples` was not installed. | It is. | `tests/package/run` |
| OPEN-42 | `ronde recording list` exited with 1 for an incomplete list. | It returned an error. | It exits with 3, like the other listings. | `recording_list.test.js` |
