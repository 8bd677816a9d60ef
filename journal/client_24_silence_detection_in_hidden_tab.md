# CLIENT-24: a hidden tab took 4.3 s to detect a silent node

Found by a model tester. After a pause of its node, the video of a sender in a hidden Chromium tab stopped for 4.6 s.

**Cause.** Chromium runs a hidden tab's timers once per second, and `SilenceDetector` needs four polls after its ping, so that a stall of the page is not taken for silence. Puppeteer turns that throttling off by default.

**Fix.** While its timer is throttled, the detector pings at each poll. After a timeout it runs the remaining polls 50 ms apart through a `MessageChannel`, which is not throttled. A worker's timer would need a change of the application's Content Security Policy.

**Cost.** One ping a second from a hidden tab, and 150 ms of posted tasks per timeout.

**Not run.** A hidden tab whose first standby hangs too. The timers that select the next standby are still throttled.

**Test.** "detects a silent node within two timer periods of a hidden tab" in `sdk_session.test.js` fails without the fix. In the tester's case the freeze is 2.4 s.
