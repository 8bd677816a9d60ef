# FIX-61: a resumed meeting is not saved under a controller without a lease

Found by a model tester, as a regression of [CORE-41](core_41_newcomer_under_controller_without_lease.md)'s fix. A recorded meeting lost its only participant, etcd was paused, and the
controller's node was cut from the monitors. A newcomer joined, and the participant resumed 1 s later. The export had none of its 20 s of speech, with no `recording_fault` and `health: ok`.

**Cause.** The controller stops the composite so that the newcomer is not recorded. A restart needs authority and an epoch from etcd.

**Partly fixed.** [FIX-63](fix_63_unreported_composite_without_lease.md)'s fix reports the loss as `no_encoder` and `incomplete`. The speech is still lost.

**Failed attempt.** A controller without authority took only the audio inputs from the composite, and restored them with a request that never starts a rendition. The test still lost the speech,
so it was undone. A paused controller now regains its lease while etcd is down, and a controller with authority also stops a composite that nothing demands. A fix must suspend the writer in that case
too, while a newcomer's room may need the same composite. Reverting CORE-41's fix instead would record a participant who is told `recording: false`.

**Test.** `UnrecordedNewcomerTest.DoesNotInterruptRecordingOfResumedMeeting` has the loss as an expected failure, and asserts that it is reported. Without the newcomer, the speech is recorded.
