# FIX-61: a resumed meeting is not saved under a controller without a lease

Found by a model tester, as a regression of [CORE-41](core_41_newcomer_under_controller_without_lease.md)'s fix. A recorded meeting lost its only participant, etcd was paused, and the
controller's node was cut from the monitors. A newcomer joined, and the participant resumed 1 s later. The export had none of its 20 s of speech, with no `recording_fault` and `health: ok`.

**Cause.** The controller stops the composite so that the newcomer is not recorded. A restart needs authority and an epoch from etcd.

**Partly fixed.** [FIX-63](fix_63_unreported_composite_without_lease.md)'s fix reports the loss as `no_encoder` and `incomplete`. The speech is still lost.

**Considered, not tried.** Reverting CORE-41's fix records a participant who is told `recording: false`. Keeping the composite running without its audio subscriptions needs an update that is
valid without authority and never starts a rendition.

**Test.** `UnrecordedNewcomerTest.DoesNotInterruptRecordingOfResumedMeeting` has the loss as an expected failure, and asserts that it is reported. Without the newcomer, the speech is recorded.
