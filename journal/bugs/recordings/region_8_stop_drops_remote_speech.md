# REGION-8: a short link loss at a stop deleted remote speech

**Found by** a model tester, on real processes.

**Symptom.** A link between two cells dropped packets for 2 s, and the recording was stopped meanwhile. 1.6 s of heard speech was in no track and no gap, with `health: ok`.

**Cause.** The stop finished the receiver's ledger at once. The receiver then discarded the late packets, and still acknowledged them.

**Fix.** A remote edge is one of the stop's [pending edges](../../decisions/speech_coverage.md), and a forwarded ledger is not finished while one is left. The edge repeats its last batch, with every unacknowledged packet, until a committed
ledger has it, and reports the loss if the receiver fails. It confirms only after that. `Ledger::is_forwarded` also keeps such a ledger from standing for the receiver's own speakers.

**Cost.** The stop of a call with remote speakers takes two more round trips between the cells, and about 5 s if a remote edge is cut off.

**Tests.** `RemoteStopTest`.
