# OPEN-21: the PINs, SIP credentials and playback links of a removed key stayed valid

Found by a model tester who read the manual. None of them named the key that had issued it.

**Fix.** Each has an issuer ID, 32 bits that derive from the key's secret, and is refused unless the key file has that key. The key's name was rejected: after a leak, an operator adds a new key under the same name.
A rotation must not revoke a tenant's PINs, so `remove-key --keep-issued` leaves the key without scopes. The sweep of PINs ignores the issuer, because a node's key file may lack a new key.

**Cost.** A rotation needs that option. A node of 0.3.0 refuses a new link of a scoped key, and a key file with `scopes = []`. What was issued before the upgrade names no key, and lasts until it expires or `token_key` is rotated.

**Test.** `CredentialRevocationTest.RemovalOfAKeyRevokesWhatItHasIssued`.
