# CONN-3: a telephone that presses `*6` while its node is cut off stays audible (open)

Found by a model tester. In the 0.5 s before the node loses its lease, the caller hears most of "You are muted", and the successor does not know of the mute. During a drain's re-INVITE the keys are lost without a prompt.

**Cause.** The node plays the prompt before a standby or etcd has the changed record, and a released record is final.

**Not attempted.** The prompt must wait for an acknowledgement, which `RoomReplicator` does not have, and a handover must pass keys on.

**Test.** The expected failure `SipEntryTest.KnownIssueAnAnnouncedMuteSurvivesAPartition`.
