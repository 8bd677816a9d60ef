# Every accepted packet is saved or marked

Model testers lost speech in over ten ways with `health: ok`. In each, some stage discarded packets and kept no record.

**Decision.** A stage that discards speech reports its interval as ages, through `SpeechSink::MarkDroppedInterval`. The sink remembers that interval even without a recording,
and only the home's clock cuts it at the start. The marker is a flag of a track segment, so no stored format changes and no write to etcd is added, beyond opening the ledger.

| Question | Options | Choice |
|---|---|---|
| A late notice of the start | Hold 30 s of packets in every call; hold 2 s and an interval | The second. The first costs about 1 MB per unrecorded call (estimated), and could save another meeting's speech. |
| Speech before an admission | Mark it; play it late; record it only | Record it. Markers make ordinary resumes `incomplete`, and a burst adds delay for listeners. |
| A fast clock without pauses | Delay up to 1 s, then drop and mark; save two packets with one time | The second. A noisy microphone at 100 ppm would otherwise lose 360 ms of lip sync per hour, and then get markers without a fault. |
| Timestamps at a wrong rate | Follow the arrival times; scale by the shortest step | Scale. Arrival times put jitter into the timeline, and lose the length of pauses. |
| The feed's clock offset | Send the home's time in each request; bound it by request and response | The bounds |

**What failed.** Sending the home's time plus half a round trip broke two existing tests of the feed: the first request waits for its connection, and others for retransmissions,
so the edge hid up to 100 ms after the start. The bounds hold by causality, keep an offset of zero while the clocks agree, and otherwise err towards more speech.

**Wrong guess.** One packet after the start's answer was missing in the new integration test, and rounding to the 20 ms grid was suspected. It was saved, but preceded the first frame, where playback starts
([OPEN-11](../bugs/recordings/open_11_speech_before_first_frame.md)).
