# USE-2, USE-3, PAGE-1, PAGE-3, PAGE-8, WEB-3, WEB-7, WEB-9: a host's change stopped at the breakout

Found by model testers, on the page, with the SDK and with the API.

| ID | How it showed |
|---|---|
| USE-2, PAGE-1 | A removed guest stayed in a breakout, or reloaded into the main call. |
| USE-3 | The end of a call left its breakouts running. |
| WEB-3, PAGE-3 | Withdrawn rights came back with a reload or the next breakout. |
| PAGE-8 | Closing the breakouts admitted somebody who was sent to wait. A visiting host saw the breakout's lock as the call's, and had no button to return. |
| WEB-7 | A removed moderator's recall was committed after the removal's 200, since only the breakout committed it. |
| WEB-9 | A second recall of an offline participant counted as a repeat of the first. |

Each call had its own removals and overrides. The main call now owns them: see [the decision](../../decisions/breakout_updates.md), which also has the cost.

Tests: `tests/integration/calls/breakouts_test.cc` and `tests/browser/breakouts.test.js`.
