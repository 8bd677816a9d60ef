# TAIL-4: after a pause of all processes, a running call answers 404 (open)

Found by a model tester, on real processes: with a pause of 18 s.

**How it showed.** For 0.35 s after the pause, the call was unknown or empty, although its participants stayed connected.

**Cause, from reading.** The controller expires every edge before their next reports, and the API takes a call without a controller for an empty one.

**No fix was tried, and it has no test.** The tester suggests this: answer 503 while the stored record has connected sessions.
