# FIX-141: a hidden tab without WebAssembly detects a silent node late

Found by a model tester, as a regression of [CLIENT-31](client_31_hidden_tab_timers.md). In a Chromium with `--js-flags=--jitless`, a hidden tab's camera resumed after 4.5 to 5.6 s, against 1.8 to 2.6 s before that fix.

**Cause.** The unthrottled timer needs shared memory from WebAssembly, and it replaced the detector's `MessageChannel`.

**Open.** No fix was built. We kept the change, because CLIENT-31 showed with Chromium's default settings.

**Test.** "detects a silent node in a hidden tab without Atomics.waitAsync" in `sdk_session.test.js` is expected to fail.
