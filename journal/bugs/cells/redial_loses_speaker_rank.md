# A room that dialled again after its cell's loss was no longer the main view

Found by the simulator: `resume` with `slot=none`, in two regional seeds of 900.

**Cause.** The roster remembered a departed speaker's turn by participant ID. A room that dials again has a new one, so it kept its rank only if its old session was still listed.

**Fix.** The roster remembers the latest 32 turns of departed participants by identity, also those of an adopted state. That alone fixed neither seed: a takeover dropped the edges' whole state, and now keeps its turns.

**Open.** If the home and each edge fail, only the resume tokens have turns, and a room has none. One of the two seeds is of that kind.

**Tests.** `RosterTest.Redial*`. The part of the takeover was only checked with that seed. No format changed.
