# A room that dialled again after its cell's loss was no longer the main view

Found by the simulator: `resume` with `slot=none`, in about one regional seed of 400.

**Cause.** The roster remembered a departed speaker's turn by participant ID. A room that dials again has a new one, so it kept its rank only if its old session was still listed.

**Fix.** The roster remembers the latest 32 turns of departed participants by identity, also those of an adopted state.

**Test.** `RosterTest.RedialAfterTheLossOfItsEdgeKeepsItsSpeakerRank`. No format changed.
