# PROMISE-1: a stall across an unmute released what was said during the mute

Found by a model tester. A WHIP sender kept sending through a host's mute, withdrawal or waiting room. Its uplink stalled for the last 3 s, and all 145 packets of that time were played and recorded.

**Cause.** The edge checked the restriction at a packet's arrival only.

**Fix.** `RestrictionFilter` sees every frame of a source, also during a restriction, and drops those that were due in one. Video had the same fault, and takes the same path.

| Option | Why not |
|---|---|
| Drop whatever is due before the restriction's end | A telephone whose RTP clock pauses in silence looks late by all its pauses, and would lose seconds of allowed speech without a marker. |
| Decide by the first packet | It looks the same after a stall and after a paused clock (SPEECH-2). |
| **Hold late audio until the pace shows which it is** | Chosen. A backlog arrives faster than real time. |

**Tests.** `RestrictionFilterTest`, `DiscardedSpeechTest.OmitsWhatAStallDeliversFromTheTimeOfAHostMute`

**Cost.** A sender whose clock has paused is heard 200 ms later after an unmute, once. If it is late by less than that, up to 200 ms of its speech are dropped.

**What remains.** A delay that begins during the restriction and stays constant equals a paused clock, so that much of the restriction's end passes. So does the uplink's ordinary one-way delay.
A source that has sent nothing before the end of its restriction has no transit time, and is not filtered.
