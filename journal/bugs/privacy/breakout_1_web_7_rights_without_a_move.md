# BREAKOUT-1, WEB-7: a removal missed a breakout's own token, a prepared grant and a move in flight

Found by model testers. The main call did not know those breakouts. It now commits a link first: [the decision](../../decisions/breakout_links.md) has the tests and the cost.
