# LEAD-11: one undecodable copy kept a lost cell from returning (partly fixed)

Found by a review of the design.

**Cause.** A copy whose head could not be decoded counted as one of each lost cell, whatever its cell and term. It was never deleted, and it also failed each later copy or claim of its call.

**Fix.** The cell and the term are decoded without the head, which only the inheritance and a write in the same term need.

**Test.** `DamagedCopyTest.UndecodableCopyOfAnEarlierTermBlocksNoTakeover`.

**Open.** An undecodable copy of the lost term still keeps the row at `lost`, while the other calls move. Skipping it would make the lost cell discard the call's only readable state, and the call would start again without its removals. A partner that can decode it completes the takeover.
