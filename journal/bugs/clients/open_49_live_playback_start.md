# OPEN-49: Chromium failed to start a live playlist

Found by `playback.test.js`, which failed now and then on busy machines with `DEMUXER_ERROR_COULD_NOT_PARSE`.

**Cause.** Chromium treats the time before playback as a pause. If it has loaded every file by then, it reloads the playlist once and seeks 4 s ahead.
If that reload adds no file, it fails with "Segment queue never had any data", which only the `Media` domain of the DevTools protocol shows.
A busy machine only delays the start. Anybody who pressed Play could meet it.

**Fix.** Once a link has requested a media file, the answer to its playlist waits up to 8 s until it has a file that the link has not learned of.

| Option | Failed starts, with Play pressed 0 to 17 s after the load |
|---|---|
| Before | 6 of 14 |
| Wait for four files instead of three | Not built: a fixed playlist of four or five files failed in the same way. |
| Wait if the link has requested the newest file | 2 of 14. Chromium also discards a file that it has only seen listed. |
| Wait if the link has requested it, or has seen it listed | 0 of 28 |
| Let every answer wait | Not built. Chromium first loads the playlist twice, so each start would take up to 4 s longer. |

**Wrong guess.** Very short entries of a starved encoder were blamed for a long time.

**Tests.** "Chromium starts a live link whose files it has all loaded", and `StalledSpeechTest.PlaylistOfALinkThatHasTheNewestFileWaitsForTheNext`.

**Cost.** Viewers who share a link start up to 4 s later, and their reloads cost two playlists. Waiting requests share one read per 500 ms. A node keeps up to 2.5 MB.

**Limits.** The node that answers the reload must have served the link before. A start while no video arrives for 8 s still fails.
