# Independent check of the promises

A model that wrote none of the code recorded what clients sent and received while node processes failed, and checked the record with its
own scripts. They share only the history file's reader with `src/checker`. The last commit checked is **ade5027**; the table names the
earlier ones. The 32-core machine was shared, at a load average of 4 to 113.

## Promises and checks

| Promise | Check |
|---|---|
| Recording | A segment that was listed once stays listed and unchanged, decodes alone and has three copies. Times increase, missing frames have a marker, and segments and gaps cover the timeline. |
| Playback | Listings, segments and the export work with two nodes down and after every process was killed. |
| Single writer, shared encode | One writer per epoch, no return to an earlier epoch, no overlap in time, and the same frames for all viewers and the recording |
| Order and resume | Capture times of sources and tiles, reference chains, a keyframe after each reconnect, and 3 s |
| Deadline | At most 200 ms between composite frames, and a flag on each frozen tile |
| Budget | Slots per node, size and frame rate of renditions, and video or a refusal within 3 s |
| Isolation of calls | Every frame, tile and speech packet is from the viewer's call. Speech was checked from 98078ae on. |

Not checked: SIP rooms, real browsers, WHIP, TURN, deletion and retention, the loss of an etcd member's disk, and the peak size.

## Runs

The `ronde bench` workloads had 133 to 163 clients on 5 to 7 nodes, with `burn_ns_per_pixel = 2`. No run had a reordered frame or tile,
a second writer, a lost segment or a node above its slots. "Late" means that the load generator was saturated, which voids the timing.

| Faults | Commit | Longest resume | Timing |
|---|---|---|---|
| Kills with old and empty disks, pauses, a zone | 930d652; 3d10e13 | 2,010 ms; 2,490 ms (late) | Met |
| Partitions, a drain, a full disk, clock steps, control hosts down | 930d652; 3d10e13 | 1,524 ms; 1,467 ms (late) | In the second, one node's three rooms had an interval of 243 ms while the generator stalled for up to 384 ms. |
| Jitter, limited links, a kill, a pause, corruption | 930d652; 98078ae; ade5027 | 2,028 ms (late); 1,812 ms (late); 1,885 ms | One interval of 251 ms in the first, fixed below |
| 5 slots per node, two kills, a pause | 930d652; ade5027 | 1,114 ms (late); 9,045 ms (late) | The second, at load 113, had 121 timing violations. |
| Double faults, keyframe floods, a restart of every process | 98078ae; 3d10e13; ade5027 | 4,587 ms, 4,200 ms, 27,817 ms, all late; they include the outage of 2 s | 8, 0 and 1,342 timing violations, with 11%, 8% and 89% of the generator's timers late |

The last two workloads have no violation in simulation at ade5027, which points to the machine. They were not run on an idle one, so their
timing with real processes is unconfirmed. The overloaded runs also had recorded frames up to 295 ms apart, with none missing.

Three further runs, the last at ade5027, used `ronde up` with demo participants and real pixels, while three threads polled random nodes for listings and segments.
The faults were kills of the writer and its replicas with old and empty disks, a pause, a stop just after a kill, and a kill of every process.
Every segment that was ever listed was in the final listing, with the same bytes. `ffprobe` decoded every segment with the listed frame count, and `ffmpeg` decoded each export without an error.

On an idle machine at 420daee, one real run of each of the last two workloads had no violation.

## Fixed

| Symptom | Cause |
|---|---|
| In a simulation without faults, listeners received 41,662 speech packets from other calls, and 35% of their own. | The audio stream's ID was XXH3 of the call ID, seeded with the node ID. IDs as short as `c-0` collide. Longer group names hid it. |
| While no copy was reachable, saved segments were listed as a `writer_failed` gap. An export would then exit with 0. | A gap kept its first reason, so `no_readable_copy` was lost after another gap. The cause was found by reading; the fix came after ade5027 and has only a unit test. |
| A composite's frame left 251 ms after its predecessor. | At a switch of rungs, the old rendition's last frame waited 250 ms for a successor. It now waits 100 ms. |

## Not fixed

- A viewer that reconnects and gets another rung of the composite can see a tile step back: once in 34 simulations aimed at it, by 1,033 ms.
  The new edge does not know which tiles the viewer saw. The checker reports it. [Fixed later](tile_order_after_reconnect.md).
- A successor whose clock was 45 s ahead turned a failover into a gap of 47 s. The gap is marked, but its length is wrong. [Fixed later](cluster_clock.md).
- 14 s after a disk was corrupted, 49 to 58 segments still had two intact copies. The scrub paused for 60 s between passes. It no longer does.
- A screen share can freeze for 0.5 to 0.8 s just after its sender connects. These freezes were among the 8 late resumes above. [Two causes](browser_sdk.md#a-screen-stalled-on-its-own-second-keyframe) were removed later.
- In simulation, a room whose downlink fell to 700 kbps froze for up to 5.4 s.

## Wrong guesses

My script reported freezes of 3 s and a resume of 15.8 s that were changes of the main view. It also reported that a recording's newest
tile stepped back, mostly at the stop. A tile that leaves explains that, but the history has no other tiles of recorded frames to confirm it.
