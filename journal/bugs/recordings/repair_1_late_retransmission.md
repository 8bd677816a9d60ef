# REPAIR-1: a retransmission that followed its concealment was neither saved nor marked

Found by the simulator, with seed 60000435.

**Cause.** `RepairBuffer` delays packets only after three losses in 700 ms. It discarded the repair of each rarer loss, although the node had received it.

**Fix.** The recording alone gets that packet. `TrackAssembler` holds a loss packet for 500 ms, and replaces it. The provisional copies of LINK-7 cover a crash meanwhile.

| Option | Why not |
|---|---|
| A speech gap for each late packet | Most recordings on lossy links would be `incomplete`. |
| Save it in the next segment, and merge when reading | Older nodes would play both packets, and a live playlist may already list that time. |

**Tests.** `DiscardedSpeechTest.SavesARetransmissionThatFollowsItsConcealment`, `TrackAssemblerTest.SavesLatePacketsAtTheirTimeOrMarksThem`, `audio_repair_after_concealment.toml`

**Cost.** The 500 ms of speech after a loss are stored once more, as provisional copies. No format changes. A controller of 0.3.0 saves a remote edge's late packet out of order.

**What remains.** A late packet is still discarded if its microphone is transcoded or has negotiated neither NACK nor RED, if it is over 260 ms late, or if it arrives after a mute.
