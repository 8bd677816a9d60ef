# WEB-4, PAGE-4: what was written in a breakout arrived in the main call

Found by model testers. The SDK's queue survived a move, so 70 messages and an `endCall()` of a breakout acted on the main call. The page kept one chat and its draft, and did not announce the move.

A request did not say which call it was for. It now has `expected_call_id`, which the node checks, and the SDK rejects what it has not sent. The page keeps one chat per call, takes the draft out of the input, and announces the move.

Tests: `BreakoutsTest.RequestOfAnEarlierCallIsRefused`, and two cases of `tests/browser/breakouts.test.js`. Cost: the call's ID in each request.
