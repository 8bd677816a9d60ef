# LOSS-13: a drain left unmarked silence and a false gap picture

Found by a model tester, who drained the writer ten times during a tone.

**Causes.** A segment's audio ends 120 ms before its video, and a writer's last segment had nobody to hand the rest to. The successor's
first picture is backdated, but it discarded its mix until that picture. And the playlist took the rounding of a clock offset for a gap.

**Fix.** A segment without an immediate successor holds its audio up to its end. The next playlist entry names that segment, and starts its
audio where the segment's ends, so recordings of 0.2.0 play as before. A compositor keeps the last second of its mix until its first
picture. A gap entry needs a gap in the timeline.

**Tests.** `PlaybackTest.KeepsAudioUpToEachGapAndTheStop` and `PlaylistTest.HasNoGapAtHandoverWithClockOffset`.

**Cost.** Such an entry reads two segments, and has a URI that a node of 0.2.0 answers with 404. Audio that waits in the predecessor's jitter
buffers, and arrived before the successor subscribed, is still lost.

## The regression of 0.3.0

A model tester's 30 drains moved the video about 10 ms behind the speech each. A successor that was ready before its predecessor's last picture had ended stepped its timeline,
and the steps added up once speech had its own ledgers. It now waits for that end, and steps only for a predecessor whose clock was really ahead.
That delays the first picture by at most one frame. The test is `CompositorTest.StaysOnTheClusterClockThroughManyHandovers`.
