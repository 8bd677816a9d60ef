# CONN-3: a telephone that presses `*6` while its node is cut off stays audible

Found by a model tester. In the 0.5 s before the node loses its lease, the caller hears most of "You are muted", and the successor does not know of the mute. During a drain's re-INVITE the keys are lost without a prompt.

**Cause.** The node plays the prompt before a standby or etcd has the changed record, and a released record is final.

**Fix.** The mute applies at once, and its prompt waits until etcd or each standby has the record. The commit alone would have left a caller without a prompt while etcd is down.
In a drain, the old owner sends the keypad's state to its successor, which plays the prompt. It sends the state and not the keys, because the released record may already have their effect.

**Cost.** The prompt is one round trip later. Two new messages between nodes. Keys that reach only a node that is cut off are still lost, without a prompt.

**Tests.** `SipEntryTest.AnAnnouncedMuteSurvivesAPartition`, `AnnouncesAMuteWhileEtcdIsDown`, `SipDrainKeysTest`.
