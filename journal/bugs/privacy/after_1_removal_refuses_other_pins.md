# AFTER-1: a removal in a main call refused the PINs of an unrelated breakout

Found by a model tester, in the fix of [BREAKOUT-1](../../decisions/breakout_links.md). No release has it.

**Symptom.** A host removed a connected PIN caller from the main call, and a breakout that this caller had never entered refused each PIN that it had seen. That took a false match of the link's filter: 14% with 10 identities. In reverse, the removal of a caller with a breakout's PIN always refused the main call's used PINs.

**Cause.** `CreateRemoval` took each PIN identity without a session for a caller who had hung up in that call. Nothing recorded which call a caller had dialled.

**Fix.** A PIN join of a breakout lists its identity in the main call's `BreakoutLink::pin_callers`. A removal in the main call applies the rule for a caller who has hung up only in the call that was dialled.
Skipping that rule for all linked removals would have let a breakout's caller hang up and dial again. Deciding by the filter would have done the same for the main call's caller after a false match.

**Tests.** `BreakoutPinTest` has both calls, with a connected and a disconnected caller. `BreakoutCommandsTest.RemovalOfACallerBeyondTheLimitOfALinkRefusesTheUsedPinsOfTheBreakout` has the limit.

**Cost.** Each such join writes the main call's settings once, and adds about 30 bytes for 25 hours. The list holds 256 callers per main call. Beyond that the dialled call is unknown, so the main call and the breakouts with unlisted callers apply the rule as before. Four fields are appended to `BreakoutLink`, `BreakoutUpdate` and `ChangeSettings`.
