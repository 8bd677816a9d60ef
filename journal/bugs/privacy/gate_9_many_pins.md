# GATE-9: with over 16 PINs in a call, a removal left some valid

Found by a model tester with 24 callers.

**Cause.** The head kept 16 hashes of PINs and dropped the lowest. The removal of a room that had hung up copied that set.

| Option | Result |
|---|---|
| No bound | Each of up to 1,000 removals copies the list, which can exceed etcd's request size |
| Refuse every PIN once the 16 are exceeded | Fails closed, but the manual's remedy, a new PIN, stops working in ordinary calls |
| The list keeps the order of first use, and a removal stores its length | Chosen: two bytes per removal |

The list holds 1,024 hashes and drops none. A removal that finds it full refuses every PIN. A set and a vector have the same encoding, so stored heads and removals open unchanged.

**Cost.** Up to 11 bytes of the head per PIN. A controller of 0.3.0 ignores the appended length, so during an upgrade it can admit such a PIN.

**Test.** `SipEntryTest.RemovalOfACallerWhoHasHungUpRefusesEachUsedPinAndNoNewOne`.
