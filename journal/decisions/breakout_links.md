# Rights in a breakout that no move has given

## Problem

A main call reached an identity only along its moves. Model testers found three rights that no move records: a token of the breakout, a grant from before the first visit (both BREAKOUT-1), and a moderator's `move` that names a breakout (WEB-7).
A removal or a withdrawal in the main call missed each of them.

## Options

These were judged by reasoning. Only the last was built.

| Option | Objection |
|---|---|
| Each removal lists the breakouts by the prefix of their IDs | With cells it needs the directory or every cell, so one outage fails the removals of all calls. |
| The main call stores each such identity | Each join rewrites its settings, and 256 KiB end an event that gives everybody a breakout's token. |
| A move that names a breakout becomes a recall and a move | It cannot move those with the breakout's token, and the others pass through the main call's recording. |
| A `Move` without a session | Moves expire after 3 hours, and a dozen rules read them. |
| **A link per breakout, with a Bloom filter of 64 bits** | A false match costs a commit in that breakout. |

The link is committed first. So either the link's answer has the removal, or the removal's updates follow the link. A moderator's move carries the sequence number of its link, and the breakout refuses it once it has a later update of that moderator.

An update stores no grant. It only lifts the main call's own withdrawal, because a false match would otherwise leave a moderator in a breakout after the main call's end.

## Wrong guess

A join that waited for its link did not keep the breakout's coordinator alive, so the first join of an empty breakout could time out.

A false match seemed to cost only a commit. For a PIN caller it also refused the breakout's used PINs, so a link now lists its PIN callers exactly.

## Cost

A join with a breakout's own token needs the main call's controller, and gives the main call a state and a home. It writes there at most 64 times per breakout, and then once an hour, and once for each of up to 256 callers with a breakout's PIN ([AFTER-1](../bugs/privacy/after_1_removal_refuses_other_pins.md)). Calls without such tokens or grants pay nothing.
No supervisor repeats these updates: after a 503, the request must be repeated.

Tests: `BreakoutsTest.RemovalReachesATokenOfABreakout` and those after it, `MoveBetweenBreakoutsPrecedesTheRemovalOfItsModerator`, and `BreakoutCommandsTest`.
