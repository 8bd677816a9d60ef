# GATE-6: a standby with an outdated copy hung up a room that had moved

Found by a model tester, who paused a standby during a move to a breakout, and then drained the owner.

**Cause.** A move gives the dialog a new participant. The standby had missed `room.ended`, claimed the old participant, and took "no such session" for "the dialog has ended".

**Fix.** The claim carries the copy's participant, and the controller returns the call's forwarding for it also without a session. A standby sends no BYE for a session that was moved. A limit on the copy's age was rejected on paper: a fresh copy can lose the same race against a successor that follows the move.

**Test.** `SipOutdatedStandbyTest`. The two cases that pause a standby failed without the fix.

**Cost.** One appended field in `call.claim_dialog`. While the controller runs 0.3.0, the bug remains.
