# FIELD-14: a phone that sends RTP from another port heard nothing

Found by a model tester.

**Cause.** Media always went to the source of the room's packets.

**Fix.** If only the port differs from the SDP, media and RTCP go to both. Using only the SDP's port would silence a room that knows its public address behind a NAT that changes ports, and no packet tells the two cases apart. There is no copy if the Contact is in another private network or a proxy has corrected the SDP (`a=oldmediaip`), since that port may be another room's.

**Test.** `SipAsymmetricRtpTest`. The case without a NAT failed without the fix.

**Cost.** Such a room's link carries its media twice.
