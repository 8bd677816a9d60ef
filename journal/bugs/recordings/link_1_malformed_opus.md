# LINK-1: one malformed Opus packet ended a browser's playback of a recording

Found by a model tester. Chromium stopped the MP4 and the HLS link with `PIPELINE_ERROR_DECODE`.

**Cause.** `GetOpusDuration` read only the TOC byte and the frame count, and a packet with an audio level is never decoded.

**Fix.** It calls `opus_packet_parse`, so the ingress counts and drops the packet. The MP4 and Ogg writers play such a packet of an older recording as silence.

**Tests.** `AudioIngressTest.DropsOpusWithInvalidFraming`, `TrackPlaybackTest.PlaysAMalformedPacketAsSilence`
