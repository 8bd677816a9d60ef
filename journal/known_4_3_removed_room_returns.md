# 4.3: a removed room returned by dialling again

Known from the project's own notes.

**Cause.** A removal names an identity, and each call with a PIN gets a new one.

**Fix.** 18 bits of such a call's participant ID are a hash of its `From` URI and IP address. The settings keep the time of the removal, and refuse later calls with the same hash until a readmission.
Calls that were in progress stay.

**Rejected.** Refusing the address, its `Contact` or the PIN: all callers of one gateway share them, so removing one phone would lock out the others.

**What remains.** A room that changes its `From` URI looks like the gateway's next caller; `KnownIssueTest.RemovedRoomCannotDialAgainWithItsPinUnderAnotherUri` is expected to fail. Removals expire after `ttl_s`,
as the API promises, and that was not changed.

**Test.** `SipIsolationTest.RemovedRoomCannotDialAgainWithItsPin`, which failed without the fix.

**Cost.** A removal refuses one other caller in 262,000, and all later callers with a hidden number on the same gateway. One appended field in the settings.
