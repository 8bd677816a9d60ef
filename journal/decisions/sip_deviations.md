# Deviations from the SIP, SDP and BFCP specifications

Model testers found that dials fail with ordinary proxies. A model then read `src/rtc/sip`, `src/rtc/bfcp` and `src/gateway/sip` once against RFC 3261, 3264, 3311, 4028, 7616, 8855 and 8856.
Only excerpts of the RFCs were at hand, so **the rules and section numbers are from memory**. The fixes were tried with Kamailio, baresip and scripted peers, and with no hardware.

The rule: fix what ends, refuses or silences a call. Where a rule and a NAT conflict, keep what works today as the first attempt, and add the rule's path beside it.
"Fixed" names an entry in `journal/bugs/rooms`.

## RFC 3261

| Section | Deviation | Status |
|---|---|---|
| 8.1.2 | No name is resolved, and there is no failover by DNS (RFC 3263). A Contact with a name gets its requests at the previous hop. | Stays. A proxy resolves names. |
| 8.1.3.1 | A connection error was a timeout. | Fixed: FIELD-9. An ICMP error of UDP still is one. |
| 8.1.3.4, 19.1.5 | One Contact of a redirect, without parameters or headers. 303 to 399 were not read as 300. | Fixed: FIELD-5. 305, 380, `maddr` and a user part with escapes are refused with their cause. |
| 8.1.3.5 | No new attempt after 413, 415, 416, 420, 421 or 488. | Stays. The offer has every format and requires nothing. The dial reports the status. |
| 8.2.2.2, 17.2.3 | A transaction is not matched by its branch, and a second path got no response. | Fixed: SPEC-15. The key stays, because it also matches the ACK of a 2xx. |
| 8.2.2.3 | `Require` is checked only in INVITE and UPDATE. | Stays. It refuses nothing. |
| 9.2 | A CANCEL for any transaction of a known dialog gets 200. | Stays. A re-INVITE is answered at once. |
| 12.1.2, 12.2.2 | A dial had no early dialogs. | Fixed: FIELD-4. They keep no CSeq, and a BYE in one gets 481. |
| 12.2.1.1 | Requests ignored the host and the transport of the route or Contact. | Fixed within the peer's address scope: FIELD-7. |
| 12.2.1.2 | A 481 or 408 for INFO or OPTIONS does not end the dialog. Nor does a 408 for a re-INVITE while media arrives. | Stays. A re-INVITE or the media decides. |
| 13.2.1 | A 2xx without SDP takes that of a 183, or keeps the last answer. | Stays. It accepts more. |
| 13.2.2.4 | The ACK of a dial waits for the commit. That of a re-INVITE has no credentials, and takes the INVITE's path. | Stays. An ACK cannot be challenged. |
| 14.1 | A caller repeated after a 491 within 1 s. | Fixed: SPEC-16. A takeover still does. |
| 14.2 | A re-INVITE before the ACK of the previous one is accepted. `Retry-After` is 1, not random. | Stays. It accepts more. |
| 15 | A BYE could precede the ACK. | Fixed: SPEC-16. |
| 17.1.1.2, 17.1.2.2 | An INVITE's retransmission interval stops growing at 4 s. A provisional response does not slow another request. | Stays. A few more packets. |
| 18.1.1 | A large request went only over UDP. | Fixed with TCP second, not first: FIELD-6. A large response stays on its request's transport. |
| 18.2.2 | `maddr` in a received Via is ignored. A response is lost with its connection, until the request is repeated. | Stays. `maddr` would reflect responses to third parties. |
| 22.2 | A challenge to a request in a dialog that the room has started is not answered, nor one to a relayed request. | Fixed for trunks: SIP-1. Any other caller could get a digest of the trunk's password. |
| 22.3 | Only one realm has credentials. The node's own challenges are 401 with MD5, and count no nonce. | Stays. A nonce is bound to a Call-ID, an address and 60 s. |
| 26.3.1 | A peer's certificate must name its IP address. | Stays, since no name is configured. The dial now names that cause. |

## RFC 3264, and the attributes that limit what the node sends

| Attribute or section | Status |
|---|---|
| 5.1: RTP from another port | Fixed: FIELD-14 |
| 8: the version rises by 1,000,000 after a crash | Stays. It rises by one after a refusal. |
| Direction, port 0, `c=0.0.0.0`, `a=rtcp`, `a=rtcp-mux`, `a=rtcp-fb`, payload types, `a=crypto`, the video's `b=`, the H.264 level, mode, `max-fs`, `max-mbps`, `max-br` | Were honoured |
| Multicast, another IP version, other profiles, stereo G.711, packetization mode 2, other SRTP parameters | Were refused with their cause |
| `a=ptime` and `a=maxptime` below 20, `maxaveragebitrate`, the audio's `b=`, `b=RS:0` with `b=RR:0`, `a=framerate`, `a=imageattr` | Fixed: OPEN-65 |
| A frame rate below 15, and a `b=` below 64 kbps without Opus | Refused with their cause: SIP-2. They were first exceeded with a `Warning`, because gateways add G.711 to a mobile phone's offer and keep its `b=`. |
| `a=framerate` from 23 to 29 | 30 frames/s are sent. It is a recommendation. The first version took it for a limit, and baresip, which states its camera's 25, fell to a rung of 15 frames/s. |
| A picture below 160 x 90 | Refused with its cause: SIP-2 |
| `a=framerate`, `max-fps` and `a=imageattr` for a forwarded camera or screen | Only the picture's area is checked. |
| `a=ptime` above 20; Opus's `maxplaybackrate`, `stereo` and `usedtx`; `max-rcmd-nalu-size` | Ignored. They are preferences. |
| Other values of `b=RS` and `b=RR`, `a=maxprate`, the direction of `a=extmap`, the lifetime of a key | Ignored |

## RFC 3311 and RFC 4028

| Section | Deviation | Status |
|---|---|---|
| 3311, 5.1 | An early UPDATE got 481. | Fixed: FIELD-4. One with an offer gets 491, since the node sends no PRACK. |
| 4028, 7.1 | The node asks for no timer of its own. | Stays. It watches the media. |
| 4028, 7.4 | It refreshes with a re-INVITE, also if the peer allows UPDATE. A successor has forgotten `Min-SE`. | Stays. A 422 repairs the latter. |
| 4028, 7.2 | A 2xx without `Session-Expires` does not end the timer. | Stays. The node then refreshes. |
| 4028, 10 | Any response counted as a refresh. | Fixed: SPEC-6. The node does not hang up a room that refuses its refreshes. |

## RFC 7616

| Section | Deviation | Status |
|---|---|---|
| 3.4 | The nonce count was always 1. A request in a dialog answered one challenge. | Fixed: FIELD-8 |
| 3.4.2, 3.4.3 | No `-sess` algorithm, and no `auth-int` | Fixed: FIELD-8 |
| 3.4.4, 3.5, 4 | No `userhash`, `nextnonce`, `rspauth` or `username*`. The cnonce is the From tag. | Stays. A server must accept a client without the first two. |

## RFC 8855 and RFC 8856

| Section | Deviation | Status |
|---|---|---|
| 8855, 13.4 | Any FloorRelease ended the request. | Fixed: SPEC-7. Without a grant, a release is confirmed and gets no error. |
| 8855, 6.2 | An unacknowledged revocation was dropped. | Fixed: SPEC-17. The connection is not declared broken. |
| 8855, 13 | An unknown conference ID or user ID, or a malformed message, gets no Error. | Stays. The IDs are the only secret. |
| 8855, 6.2.3, 7, 13.6 | No fragments, TLS, DTLS, chair or queue. The node sends no Goodbye. | Stays. A TLS section is refused with its cause. |
| 8855, 13.5 | FloorStatus is sent without a FloorQuery. | Stays. Devices expect it. |
| 8856, 5.5 | UDP without `a=bfcpver` is version 1. | Stays. Such devices follow the drafts, and the client's first request sets the version. |
| 8856, 5.1 | The node is never the client. | Stays. `s-only` is refused with its cause. |
