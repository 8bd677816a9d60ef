# FLOOR-1: after a drain, a room was no longer told that another one presents

Found by `tests/sip/presentation.test.js`, which failed in 3 of 6 runs. It was first blamed on the machine's load. The fix of SPEC-17 introduced it.

**Cause.** A room that sends slides without the floor after a takeover gets a revocation, in case its grant was lost. If that followed the status of the other presenter, it was the room's last status.

**Fix.** The status of the other presenter follows the revocation again. No cost.

**Test.** `FloorSessionTest.NamesTheOtherPresenterAgainAfterRevokingALostGrant`. The SIP test passed that step in 11 of 11 runs; a twelfth failed earlier, on an HTTP request, with six runs at once.
