# FIELD-5: a redirect with a URI parameter was not followed

Found by a model tester.

**Cause.** The Contact was read with the narrow syntax of the API, and only the first Contact counted.

**Fix.** `RedirectTarget` checks the address as before, and keeps the parameters and headers that cannot name another destination. All Contacts are tried by their q-value. Dropping all parameters would have been simpler, but phones select a line and voicemail selects a greeting by them.

**Test.** `OutgoingInviteTest.CopiesOnlyTheHarmlessPartsOfARedirect` and `TriesTheContactsOfARedirectInOrderUntilA6xx`. Both failed without the fix.

**Cost.** A proxy that routes by a parameter of its own, other than `alias`, `received` and `rn`, obeys a redirect server in that.
