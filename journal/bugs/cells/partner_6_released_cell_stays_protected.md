# PARTNER-6: a released cell stayed listed as `protected`

Found by a model tester, with a partner that failed during an outage of the directory.

**Cause.** After the verdict `released`, only the partner's node ended the term in the directory.

**Fix.** One node of the released cell does so too, until its table shows it.

**Test.** `LeaseVoteTest.ReleasedCellEndsItsTermWhenTheDirectoryReturns`

**Cost.** Up to five attempts per second and cell while the directory is down.
