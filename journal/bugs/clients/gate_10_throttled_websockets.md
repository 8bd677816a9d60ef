# GATE-10: after an outage of the network, the SDK's failovers took 5 s

Found by a model tester. About 100 failed WebSockets in 45 s made Chromium delay each further one by 1 to 5 s.

**Cause.** Chromium's delay doubles with each failed handshake per successful one in the last 2 to 4 minutes (`websocket_throttler.cc`). The SDK retried every 400 ms.
Its probes of a region that is down failed at a similar rate.

**Fix.** All handshakes pass through one class. After four failures per success, a URL that has failed first gets a `HEAD` request, which browsers do not count.

| Option | Objection |
|---|---|
| Retry less often | Twelve handshakes in two minutes would delay the resume by up to 20 s. |
| Open spare WebSockets after the outage, to raise the number of successes | They are delayed too, and load the nodes. |
| Only ever probe | Something may block the requests but not WebSockets. So a handshake without a probe remains, at intervals of 2 to 30 s. |

**Measured.** The tester's case holds with and without a standby. If the outage drops packets instead, the client opens 16 WebSockets instead of 66, and three later failovers take 0.3 to 1.1 s (two runs) instead of 2.4 to 6.2 s (one run).

**Tests.** The first two of `sdk_outage.test.js`

**Cost.** One more request before the handshake that ends a long outage. The meeting page's policy now allows HTTP requests.

**Limit.** A page whose Content-Security-Policy forbids the request, or that is cross-origin isolated, behaves as before. So does one whose load balancer answers while no node does.
