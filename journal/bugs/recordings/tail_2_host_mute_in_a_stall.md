# TAIL-2: a host's mute inside an uplink's stall shifts all later speech (open)

Found by a model tester, on real processes: 3 of 3 calls.

**How it showed.** The uplink stalled for 3 s, with a mute from 1 s to 2 s. The later speech played 2 s late.

**Cause, from reading.** `AudioIngress::SkipClockPause` takes the first stalled packet for the first one after the mute, and adds the whole stall to the clock's pause.

**No fix was tried, and it has no test.** The tester suggests this: skip a pause only after a client's own mute.
