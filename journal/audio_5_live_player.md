# AUDIO-5: a live player missed stalled speech (partly fixed)

A regression of [FIX-16](fix_16_crash_after_stall.md), found by its author.

**Cause.** A live playlist listed a file while later segments could still add late audio to it.

**Fix.** It omits the files with the last 5 s of video. The earlier attempt stalled Chromium at the stop, so a link now releases them in real time.

**Wrong turns.** A new recording's playlist was first empty, on which FFmpeg gives up; the request now waits for a file. Chromium failed to start once, on an overloaded machine.
The presumed cause is a timeout of that wait with fewer than three files, so the answer after a timeout lists three if they are saved.

**Cost.** Live playback trails by about 6 s more. The link of a new recording answers after 12 s. A link that is opened within 5 s of the stop plays as live. A player that alternates between
this release and 0.2.0 sees the playlist shrink.

**Tests.** `LateAudioTest.ChangesNoFileThatLivePlayerHasFetched` and `LinkListsTheWithheldFilesOneByOneAfterTheStop`. Chromium and FFmpeg play it from real nodes, in tests without stalled speech.

**Open.** The files that are listed after a timeout (`ChangesNoFileThatIsListedAfterThePlaylistTimeout`), or while a storage fault delays the stop, can still change.
