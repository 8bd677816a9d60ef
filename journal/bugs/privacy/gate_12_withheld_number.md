# GATE-12: a participant could derive a caller's withheld number

Found by a model tester, who searched the 10,000 numbers of an exchange.

**Cause.** The low 18 bits of the participant ID were an unkeyed hash of the caller.

**Fix.** They are an HMAC under `token_key` of the caller.

**What failed.** The first version also hashed the call's ID, so that nobody could link a caller's calls. At the entry screen it therefore changed the ID once the PIN had named the call. But the 200 has by then told the room its `X-Ronde-Participant-Id`. Only the script of GATE-9 noticed that; the test now checks it. So two participants of different calls can still guess that one caller was in both, though not who.

**Cost.** A removal no longer recognises a caller who returns with another PIN after a rotation of the keys, or after the upgrade from 0.3.0. Its own PIN stays refused. Storing the caller among the hashes of the PINs would survive a rotation, but the removal of a room that has hung up would then refuse every caller of the call.

**Test.** `SipEntryTest.IdOfACallerHasAKeyedHashAndIsFinalAtTheEntryScreen`.
