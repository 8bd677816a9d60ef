# GATE-12: a participant could derive a caller's withheld number

Found by a model tester, who searched the 10,000 numbers of an exchange.

**Cause.** The low 18 bits of the participant ID were an unkeyed hash of the caller.

**Fix.** They are an HMAC under `token_key` of the call's ID and the caller. A caller at the entry screen gets its final ID once its PIN names the call.

**Cost.** A removal no longer recognises a caller who returns with another PIN after a rotation of the keys, or after the upgrade from 0.3.0. Its own PIN stays refused. Storing the caller among the hashes of the PINs would survive a rotation, but the removal of a room that has hung up would then refuse every caller of the call.

**Test.** `SipEntryTest.IdentityOfACallerDependsOnTheKeyAndTheCall`.
