# READ-13: after `ttl_s`, reads forgot a lock and a removal that joins enforced

Found by a model tester. The API answered 404, and the preview had no error.

**Cause.** A read without the controller dropped all expired settings, and the controller keeps some.

**Fix.** The read applies the same command to its copy.

**Cost.** None.

**Test.** `MeetingRulesTest.ReadOfExpiredSettingsHasWhatAJoinEnforces`.
