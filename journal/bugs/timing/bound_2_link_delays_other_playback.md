# BOUND-2: four requests with one link delayed another recording's playback

Found by a model tester, after the fix of [LOAD-4](load_4_playback_stalls_composites.md). Each 2 s file of another recording took 5 to 7 s.

**Cause.** A URI could name 10 minutes of speech to mix, which held a background thread for seconds.

**Fix.** A file whose speech outlasts its longest stored segment by over 10 s gets 400. No playlist names such a file.

**Test.** `RecordingRoutesTest.RefusesAFileWithFarMoreSpeechThanItsSegmentsLast`.

**Cost.** None.
