# GATE-8: a NUL in a dialled URI passed the destination list, and injected SIP requests

Found by a model tester, who made a trunk ring an unlisted number with a moderator's token.

**Cause.** `SocketAddress::FromIp` gave `c_str()` to `inet_pton`, so any text after a NUL counted as part of a valid address. The request line was written without the filter that headers get.

**Fix.** `FromIp` refuses a NUL, for all its callers. The request line loses control characters and spaces, also where its URI comes from a peer's `Contact`. The other users of `c_str()` were checked: RTMP URLs allow only printable ASCII, and the rest take the operator's configuration.

**Tests.** `DialTargetTest.RefusesTextAfterANulInAnAddress`, `SipRequestLineTest`.
