# SPEC-18, OPEN-65: deviations from RTMP

Found by reading the publisher against RTMP 1.0, AMF0 and FLV 10.1, as recalled.

| Deviation | State |
|---|---|
| An `onStatus` that ends or refuses the stream without the level `error`, and the `close` command, were ignored. | Fixed: the writer connects again. |
| AMF0 references, typed objects, XML and the unsupported marker ended the connection. | Fixed |
| A command of message type 17 was ignored. | Fixed for AMF0 values, which are all that the publisher negotiates |
| `onMetaData` was an object (FLV E.5). | Fixed: it is an ECMA array. |
| Set Peer Bandwidth (5.4.5) is answered, but does not limit the output. | Kept. A server that sends no acknowledgements would stall the stream, and TCP limits the output already. |
| C1 has no time and no random bytes (5.2.3), and S2 is not compared with it. | Kept. The handshake authenticates nothing. |
| Authentication, redirects and reconnect requests are absent. | Kept. They are extensions, and the refusal is reported. |

**Tests.** `RtmpPublisherTest.FailsWhenTheServerEndsTheStreamWithoutAnError`, `ReadsAnAmf3CommandWithATypedObjectAndAReference`, `AmfTest.WritesAnEcmaArray`

**OPEN-46 stays.** nginx refuses a second publisher while the connection of a hung machine is open, and no other machine can close that connection.
