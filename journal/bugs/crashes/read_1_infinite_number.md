# READ-1: one signalling message with `1e999` aborted a node

Found by a model tester, by reading and then on real processes. The sender could resume on the next node and repeat it.

**Cause.** Boost.JSON reads `1e999` as infinity and serializes that as `Infinity`, which it cannot read. A moderator's request was serialized, and parsed again with the overload that throws. Six more places parsed a response of the same process or of another cell in that way.

**Fix.** `ParseJsonObject` returns a `Result`, and refuses numbers that are not finite. All seven places and the API's bodies use it, and `scripts/check_layers` refuses the throwing overload in protocol code.

**The same kind elsewhere.** Each `RONDE_CHECK`, `as_*`, `at`, `stoi` and `regex` call outside the CLI was listed and traced to its inputs:

| Place | Reachable? |
|---|---|
| Initialization of OpenH264 and libvpx | Yes: [SPEC-1](spec_1_still_picture_size.md) |
| The response to a dial whose record has expired | Only if a repeated command outlives its dial. It is an error now. |
| BFCP attributes of over 255 bytes | No: the longest list has 110 entries |
| AMF names, RTMP and TLS host names | No: the URL parser limits size and characters |
| `OutgoingInvite::SendToTarget` | No: each caller has selected the same next hop just before |
| A room's screen source | No: new slides create a new participant |

**Tests.** `UnusualMessageTest` and `UnusualRequestTest` replace each field of 20 requests by 25 unusual values, through to the handlers of a simulated cluster. `JsonObjectTest`. They found no further abort.
