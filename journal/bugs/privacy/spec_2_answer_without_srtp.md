# SPEC-2: a `sips:` dial sent plain media if the answer had no SRTP

Found by a model tester who read RFC 4568.

**Cause.** The node built its own description from the peer's, so the peer's last word decided about encryption. That held for the answer to a dial, a refresh or a takeover, and for a later offer.

**Fix.** `EnforceEncryption` runs in each negotiation. A stream that has SRTP keeps it, and an answer must have the offered suite. A call whose streams are all encrypted rejects a further plain stream. That last case does not fail the whole description, because a takeover applies the stored answer again as an offer, and would end the call for a stream that was never used.

**Cost.** A dial over TLS to a device without SRTP now fails, with the cause in `reason`.

**Test.** `SipEncryptionTest`.
