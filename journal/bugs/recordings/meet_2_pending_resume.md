# MEET-2: speech before a resume's admission was discarded

Found by a model tester. A client resumed on a new node while the controller failed. Its speech until the next controller answered had no marker.

**Cause.** A pending session dropped audio, and told only the audio feed.

**Fix.** It holds 1 s of packets, which the recording gets at the admission. Older ones are marked. Marking all of them would have made each ordinary resume `incomplete`.

**Test.** `UnadmittedSpeechTest`

**Cost.** The recording can have up to 1 s that no listener heard.
