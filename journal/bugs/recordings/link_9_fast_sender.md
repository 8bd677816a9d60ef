# LINK-9: of a microphone that runs 6 to 25% fast, only the last 30 s were recorded

Found by a model tester, with 48,000 samples sent in the time of 44,100.

**Cause.** `TrackAssembler` took the falling transit time for the end of a stall, and waited. Its queue overflowed before the lead reached the other exit of 6 s.

**Fix.** First packets that gain 2 to 33% for 6 s start at the first one's arrival. Each surplus packet of that speaker gets its predecessor's time, since speech that ran ahead would be cut at the stop.

**Test.** `TrackAssemblerTest.KeepsTheSpeechOfASenderThatIsSlightlyFasterThanRealTime`

**Cost.** The track has every packet. The mix skips the surplus ones.
