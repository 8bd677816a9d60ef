# A main call's changes in its breakouts

## Problem

The server treated a breakout as an independent call, while the SDK and the page present it as a part of one meeting. Model testers found that a removed guest stayed in a breakout, that an end left the breakouts
running, and that withdrawn rights came back with the next move or reload. The calls have their own controllers, and may have their homes in several cells.

## Options

These were judged by reasoning. Only the last was built.

| Option | Objection |
|---|---|
| The SDK repeats each request in each breakout | It knows only the first breakout of a path, and the API would not have it. The SDK's recall worked like that, and parsed an error message to follow a path. |
| One call state for the main call and its breakouts | One controller for 40 breakouts, and one recording per call no longer holds. Every stored call would change. |
| Each breakout holds a copy of the main call's settings | Up to 256 KiB to each breakout for each change. One dead cell would fail every change of the meeting. |
| Each breakout's edges also watch the main call | Two controller links and two leases per edge. |
| **The main call sends one identity's state along its path** | Those who join a breakout with its own token are reached only by an end. |

A removal stores nothing in the breakout. It is a move back to the main call, which refuses the identity, so a readmission and a reopening have one owner.
The end is the exception: a recall would have left a room that a visiting host had dialled, and the breakout's recording. It closes the breakout's sessions, and leaves the breakout open.

The request's node delivers the updates, because it already waits for the edges and reaches other cells. The pending mark makes that safe: it is in the same commit as the change, keeps the call active, and the controller
hands whatever is older than 1 s to its own node.

## Wrong guesses

- I first cleared a breakout's permissions when the identity left it. Somebody who closes the tab in a breakout never leaves it by a move, and would have been a host again the next morning. They are now dropped when the next visit begins.
- Relaying only withdrawals from a breakout left "take off the stage, bring on stage" withdrawn in the main call. Grants are relayed too while the identity visits, and the main call checks their moderator again.
- Relaying every grant would have made a breakout's prepared moderator a host of the whole meeting.

## Cost

A removal, recall or change of permissions of an identity in a breakout takes two more commits, and one more per further breakout on its path or of an earlier round. Made in the breakout, it takes another. A change of an identity that was never moved takes none in a main call, and
one in a breakout. A moderator's move reads each destination's settings once. These changes get 503 while the breakout's cell is down.
