# OPEN-26: a callee that named the trunk's realm got a digest of its password

Found by a model tester who read the manual.

**Cause.** The realm was the only condition for an answer, and the trunk's own challenges reveal it.

**Fix.** The next hop must be `sip_outbound_proxy`, or in `sip_trunk_addresses`. That covers a redirect, and a BYE or re-INVITE that bypasses the proxy.

**Test.** `SipDialTest.AnswersOnlyAChallengeOfItsRealmFromATrunkAndOnlyOnce`.

**Cost.** An operator who dials a trunk without a proxy must list it.

**Open.** A proxy relays a callee's 401 or 407 unchanged (RFC 3261, section 22.3), and trunks use both codes themselves, so the node cannot tell who asks:
`DialPolicyKnownIssueTest.CalleeBehindTheProxyGetsNoDigest`. The destination lists that all tenants share, and DNS in stream patterns, were not worked on.

## The proxy removes callees' challenges

**Why the node cannot decide.** The same bytes from the same proxy are its own challenge, which must be answered, or a callee's. Three rules were considered:

- Answer only a 407. A callee sends a 407 instead.
- Answer only for destinations that are trunks. That breaks each proxy that authenticates its nodes.
- Probe the proxy with an INVITE to the node itself. That tells whether it authenticates, but not whether the host behind it is the trunk, and a callee can follow the proxy's challenge with `stale=true`.

**Fix.** Only the proxy knows a response's source. The manual's configuration now removes the challenges of all hosts but the trunk.

**Test.** `tests/sip/relayed_challenge.test.js` runs that configuration in Kamailio. The expected failure stays, for a proxy that relays challenges.
