# SPEC-9: a live playlist changed its target duration

Found by a model tester, against RFC 8216. The only camera left for some seconds, and the target rose from 4 to 5.

**Cause.** A segment of under 1 s was joined with a gap entry of 4 s, and the target was the longest file, rounded up.

**Fix.** After a short entry, a live playlist's gap entry lasts at most 2.5 s. The target is rounded to the nearest second, as the RFC allows.
A constant target of 5 would have delayed each player that starts three targets from the end.

**Test.** `PlaylistTest.LivePlaylistKeepsItsTargetDuration`

**Cost.** During an upgrade, nodes of 0.3.0 split such a gap differently.

**Limit, by reading.** An encoder whose keyframe is over a second overdue can still make a file of 4.5 s, and the target then rises.
