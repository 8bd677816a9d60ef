# OPEN-60, OPEN-65: WHIP and WHEP in a failover, and a test of video on lossy links

Found by a model reading the manual.

**OPEN-60.** The guarantee that video resumes within 3 s had no exception for WHIP and WHEP, whose sessions end with their node. The guarantees now say so, and the behaviour is unchanged.
The node has no channel on which it could send such a client a new offer. Continuing the session on another node would need its address and its DTLS and SRTP state, which was not attempted.

**OPEN-65.** Video repair was tested mostly against Ronde's own client. `sdk_video_loss.test.js` drops 10% of each direction, and judges by Chromium's statistics and decoded pixels alone.
It found no bug: in one run, 30 NACKs came with one keyframe in each direction, and the longest gaps were 217 ms (downlink) and 102 ms (uplink). The link has no delay, so the playout delay is not covered.
