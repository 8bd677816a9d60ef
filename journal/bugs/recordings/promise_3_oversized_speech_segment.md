# PROMISE-3: a speech segment of over 8 MiB blocked its ledger for good

Found by a model tester, with 56 speakers at 128 kbps and a storage fault of 12 s.

**Cause.** The fix of CORE-101 let a segment grow for 10 s without a size limit. The transport refused it, and the writer repeated it without end.

**Fix.** A segment is cut from 2 MiB on, also while another is unsaved, and never exceeds 4 MiB. The rest waits for the next segment. A ledger's last segment marks it as lost.

**Tests.** `TrackLedgerTest.KeepsMoreSpeechThanOneMessageHoldsThroughAStorageFault`, `TrackAssemblerTest.LimitsTheSizeOfASegmentAndMarksWhatTheLastOneOmits`

**Cost.** One ledger saves at most 4 MiB per 490 ms, which is about 1,500 speakers at 32 kbps on one node.
