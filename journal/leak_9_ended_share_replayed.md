# LEAK-9: an ended screen share was replayed

Found by a model tester. After a share had ended or was muted, a later share that started slowly showed the old slides to new guests and to a new recording.

**Cause.** `StaticPictureCache` was never cleared. The relay's `KeyframeCache` on the publishing node had the same mistake, for 1.3 s, also for transcodes and composites.

**Fix.** A source that is turned off or muted clears both caches. A transcode whose source is withdrawn, and a composite that loses a screen, clear their output's cache.
A node without its lease replays nothing, because it may have missed a mute.

**Test.** `VideoPathTest.ReplaysNothingOfAScreenThatWasTurnedOff`. The tester's three cases hold.

**Cost.** After an unmute, a screen that ignores keyframe requests has no picture until its next keyframe.

**Still open**, as a model tester found. If `publishTrack` replaces a screen share without turning it off, a later guest can get the earlier slides.

It has no test yet.
