# WEB-5, PAGE-2, PAGE-5: the lobby and the waiting room described another entry than the real one

Found by model testers. The preview described the token's call although the join was forwarded to a recorded breakout, and promised "The host will let you in" for a locked call.
A waiting guest was not told of a recording. Its reload, and one during the closing of the breakouts, was locked out.

The preview asked the controller only whether a join waits. It now gets the join's whole verdict, and follows its forwarding. A waiting client gets `notices`. Waiting and recalled leavers pass the lock for 30 s.

Tests: `LobbyTest.PreviewDescribesTheCallThatAJoinWouldEnter`, `PreviewReportsALockAndALimitAsAJoinWould`, and the last two cases of `tests/browser/breakouts.test.js`.
Cost: one more request to the controller for the preview of a locked or limited call, and two for each move that it follows.
