# WEB-8: the size of the overrides blocked a removal

Found by two model testers. Guests who returned from a refused move took the overrides past 256 KiB. Removals, mutes and the lock then got 429.

- Cause: each change checked the total, whatever it had changed.
- Fix: only growth is refused. The limit of 1,000 removed or muted identities had the same effect, and no longer applies to an identity that is in the call.
- Tests: `WriteBudgetTest.HostControlsAboveTheirLimitRefuseOnlyGrowth`, `WriteBudgetTest.CountOfRestrictedIdentitiesProtectsNoParticipant`.
- Cost: none.
