# MEDIA-2: a draining uplink queue was taken for a fast clock

Found by a model tester. A regression of LINK-9's fix. The first words played 2 s late, and the end of a later delay removed whole words from the mix, without a marker.

**Cause.** Six seconds of a falling transit time set `is_fast`, and nothing cleared it. Each later backlog then got one time.

**Fix.** `TrackAssembler` observes such first packets for up to 20 s, and takes them for a backlog once the transit time has not fallen for 2 s. `is_fast` ends after 10 s of a constant transit time, and affects at most one packet in three.

**Tests.** `TrackAssemblerTest.PlacesTheSpeechOfASlowlyDrainingQueueAtItsSendTime`, `KeepsTheBacklogOfASenderThatIsNoLongerFast`

**Cost.** A fast sender's first packets stay provisional for 20 s instead of 6 s, and each segment repeats them.

**What remains.** A queue that drains for about 20 s or more, or until the recording stops, looks like a fast clock. Its first words play late.
