# FIX-24: removing `sip-101` also refused `sip-0101`

Found by a model tester. A backend's identities of that form shared a removal.

**Cause.** 4.3's fix took any `sip-` and digits for the identity of a room with a PIN.

**Fix.** Such an identity must also name its participant's ID. This costs nothing.

**Test.** `CallSettingsTest.RemovalOfBackendIdentityWithPinPrefixRefusesNoOther`.
