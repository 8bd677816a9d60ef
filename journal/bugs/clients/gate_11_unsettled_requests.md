# GATE-11: a moderator's request never settled

Found by a model tester, with metadata that was cut inside an emoji, and with a number as an identity.

**Cause.** The node cannot name the `request_id` of a message that it cannot parse. The SDK checked only data messages, and had no timeout.

**Fix.** The request queue refuses what is not valid JSON, has an unpaired surrogate or a wrong identity, or would close the connection by its size. Any other request rejects with `timeout` after 60 s.

**Test.** The last of `sdk_outage.test.js`

**Cost.** Each request is serialized twice.
