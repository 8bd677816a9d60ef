# TAIL-3: a host's mute drops the stalled speech from before it (open)

Found by a model tester, on real processes: 3 of 3 calls.

**How it showed.** The 2.5 s before the mute reached the node after it. They were neither in the track nor marked.

**Cause, from reading.** `RestrictionFilter::AdmitFrame` drops every packet during a restriction, also one that was due before it.

**No fix was tried, and it has no test.** The tester suggests this: save or mark audio that was due before the restriction.
