# LINK-2: `*6` was ignored after a transfer changed how keys are sent

Found by a model tester. A caller entered its PIN as RFC 4733 events, and stayed audible when it later pressed `*6` as INFO requests or tones.

**Cause.** The first signalled path of a key was the only one for the whole call.

**Fix.** That holds for 4 s after the path's last key, since a PBX can transfer a call without a new description. A description that adds or removes `telephone-event` ends it at once.

**Test.** `SipEntryTest.ReadsKeysOnAnotherPathAfterATransfer`, which failed without the fix.

**Cost.** A key counts twice if its copy on a second path is over 4 s late.
