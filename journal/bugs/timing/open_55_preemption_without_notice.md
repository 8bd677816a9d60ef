# OPEN-55: a preempted rendition stopped without a notice

Known from the fix of [CORE-78](../calls/core_78_recording_loses_slot.md), which listed it as a cost.

**Cause.** The encoder stopped the victim and told nobody. Its controller found out with its next refresh, and only then refused the rendition.

**Fix.** The encoder sends `encoding.rendition_preempted`, and the controller refreshes at once. The refresh's answer still decides, so a lost or late message changes no outcome.

**Test.** `PreemptionTest.ViewerOfAPreemptedCompositeIsNotifiedWithin200Milliseconds`. In its 12 preemptions, the time from the last frame to the notice was 617 to 1,065 ms, and is 64 to 99 ms.
That is one frame interval, the failover's delay of up to 44 ms, and one read of the owner.

**Cost.** One new message type. A controller of 0.3.0 ignores it.
