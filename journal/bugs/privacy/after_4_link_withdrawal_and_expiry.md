# AFTER-4: a withdrawal missed a breakout that was joined later, and a link prolonged its main call's end

Found by a model tester, in the fix of [BREAKOUT-1](../../decisions/breakout_links.md).

**The withdrawal.** A moderator whom the main call had demoted was a moderator again with the token of a second breakout. The link's answer carried only a removal.
The breakout now commits the main call's restrictions from that answer before the join. It skips the permissions that it has decided itself, so that a grant which was prepared after the withdrawal still holds.
That commit does not advance `link_sequence`, which would discard a delayed removal.

**The expiry.** A main call that was ended for 3 hours stayed ended for 25 once somebody joined a breakout, because `AddLink` raised the expiry time of all settings.
A link now prolongs nothing, and `ExpireSettings` retains it as it retains a removal.

**Tests.** `BreakoutsTest.WithdrawalReachesABreakoutThatIsJoinedLater`, `.GrantInABreakoutOutlastsAnEarlierWithdrawal` and `.LinkOutlastsTheEndOfTheMainCallAndDoesNotProlongIt`.

**Cost.** A restricted identity's first join of a breakout takes one more commit. An idle main call with a link writes once every 3 hours. `ChangeSettings` has one appended field.
