# AFTER-3: a recording from a rolling upgrade had two timelines

Found by a model tester, in the fix of OPEN-11. No release has it.

**Symptom.** With two of four nodes upgraded, 4 of 9 recordings had tracks that were 0.5 s from their uploaded MP4 for good. Old and new nodes also listed different live playlists.

**Cause.** An upgraded controller set `plays_all_speech`, which the nodes of 0.3.0 ignore when they play or upload.

**Fix.** A node's record says that it obeys that flag, and a new recording gets the flag only if each live node of the cell does.
Deriving the timeline from the uploader's release was rejected: the timeline would change at the upload, and a node of 0.3.0 drops the fields of `UploadedCopy` that would tell.

**Test.** `CallStoreTest.RecordingPlaysAllSpeechOnlyIfEachNodeCanAtItsStart`.

**Cost.** The node record has a seventh field. Recordings that start during the upgrade keep OPEN-11, as those of 0.3.0 do.

**Limit, by reading.** The check misses a node of 0.3.0 that is down at the start and returns without an upgrade, and one in a partner cell.
