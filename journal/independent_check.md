# Independent check of the promises

Both checks are model-reviewed: no person took part.

## Second check

A model that wrote none of the code reviewed the changes since the tag `baseline`, and checked what clients got with its own scripts. They
share only the history file's reader with `src/checker`. The commit checked is **9925d1a**, and [in part](#after-the-last-change-to-the-keyframe-cache) 2d91688. The 32-core machine was shared, at a load
average of 35 to 150.

### Promises and checks

| Promise | Check |
|---|---|
| The five promises, shared encodes, isolation of calls | A separate audit of each history, except speech and the frame rate of renditions |
| A streamed tail and a handover leave no silent hole | A frame that a viewer saw is recorded, or in a gap. |
| The cluster clock gives a gap its true length | The marker against the viewers' clock, with node clocks off by 45 s |
| Gathered calls, the keyframe cache, SIP takeovers, the watchdog, drains | Order and resume under the default placement |
| A removal survives failovers | After a restart of every process, no node gives that identity a roster or a track. |
| Webhooks announce each stay once | The signed events that a receiver got, until all nodes fail |
| A key rotation drops no call | Kills during and after a rotation of the token and cluster keys |
| A decommissioned disk may be wiped | Every segment is read with that disk emptied and its two other replicas killed. |

Not checked: the archive of recordings (only read), mutes, WHIP, TURN, deletion, the loss of an etcd member's disk, a real browser on a
slow link during a drain, and the peak size. The change to restarted monitors (6bb4e53) was run, but its model was only skimmed.

### Review of the changed checks

| Change | Verdict |
|---|---|
| `IsLeaseUnobtainable` lasts 1 s longer (fe16fa4) | As strict as the promise. It needs the monitors' majority and half the nodes absent, and the resume check still applies. |
| A refusal of the replacing source excuses a late resume (cb213e3) | As strict. It needs a timely refusal and an exhausted budget. |
| The playback test kills the watchdog too (ffb75bc) | As strict: it is the fault that the test had before. |
| `IsLosslessHandover` | Acceptable. It accepts a drain of that node at any time of the run, but hides no more than the 533 ms that one epoch may pause. |
| A zone target prefers a zone with participants; the joining session follows the uplink's rate | Stricter; a correction |
| Fault workloads and seeds use `placement = "random"` | Their earlier behaviour. The default was covered in simulation only, so the suite now has a real run of it. |
| The small rolling restart has only browsers as senders | **Weakened** after a miss. With rooms it misses 300 ms in simulation too (326 ms; 365 ms with phones). `rolling_restart_all_senders.toml` restores the senders for every other expectation. The 300 ms remain missed. |
| `VideoHandover` removes the frames that it does not show | The checker cannot see a step back between two connections. Only the real browsers' numbered pictures check that. |
| The load generator sent `positions` at a commit | **The SDK does not**, so a real client got no cached keyframe after a drain. The node now takes the commit for it, and the load generator sends none. |
| It requested keyframes after a failed handover | **The SDK does not.** Removed. |
| It looks up its node, and probes a standby | As an application server and the SDK do |
| Its rooms send transport-wide feedback, and dial again after 3 s | Real rooms may do neither. Without etcd, a redial hides that no takeover is possible. |

### Real clients

`tests/sip/fault_sequence.js` runs two Chromium, one Firefox and two baresip in one recorded call, beside 80 synthetic browsers, through
twelve faults. No run lost or changed a saved segment, or had a wrong webhook.

| Commit | Longest freeze | Result |
|---|---|---|
| 1cc27bb | To the end of the run | The room with SRTP lost its media. The checks of pictures and of the removal were wrong in this run, and are void. |
| Before e7a1484 | 2,932 ms | Passed |
| e7a1484 | 2,264 ms | Passed |
| 9925d1a | 3,937 ms | **Failed** for one Chromium's view of one room. Order, removal, webhooks and the recording passed. |

At 9925d1a, one browser's view of another froze for at most 420 ms, and a room's composite for at most 698 ms.

### Synthetic clients

`ronde bench` with default settings, 125 to 138 clients and `burn_ns_per_pixel = 2`, one run each at 9925d1a. None had a violation in the
checker or the audit, a dropped client or a saturated load generator.

| Faults | Longest resume | Saved segments |
|---|---|---|
| Drains with kills, clock steps and lost control hosts | 1,829 ms (3,383 ms and two violations at e7a1484) | 383 |
| Kills with old and empty disks, pauses, a zone | 1,582 ms | 288 |
| Double faults, keyframe floods, a restart of every process | 4,182 ms, with the outage of 2 s | 339 |
| Partitions, a drain, a full disk, control hosts down | 1,312 ms | 399 |

Nine files of `workloads/faults/` passed in simulation with `--placement together --load 0.25`. At that load the two budget scenarios do not
exhaust the budget, so they show nothing, and `rolling_restart` missed its 300 ms with 529 ms. 1,500 new random seeds passed under `together` at 1cc27bb.

1,600 simulated schedules were aimed at the new parts: a drain with a kill, a second drain, a partition, a disk fault or an etcd fault;
a writer, its tail's replica and its successor failing in turn; clock steps; repeated failovers. The checker failed 7 of 1,584 at 1cc27bb, and 3 of 1,600 at 9925d1a,
where the audit read 23,643 segments.

### After the last change to the keyframe cache

409344d came after those runs, so two were repeated at 2d91688. The real clients passed, with a longest freeze of 1,519 ms. The checker failed 1 of the
1,600 schedules, the one whose first segment has no tile. The standing cached keyframe no longer fails one. Nothing was changed for the other
cases under "Not fixed", so a run that lacks one does not show a fix.

### Fixed

| Symptom | Cause |
|---|---|
| No decodable frame for 5 s, or a repeated frame, when a drain's successor failed | The load generator had discarded the old connection's frames, which the SDK shows until the commit. A second model checked this change. |
| A phone resumed up to 5.1 s after a drain began | Its two connections congested its link. Found and fixed independently in 27a7685. |

### Not fixed

- **baresip with SRTP gets no media from its eighth takeover on.** Each owner uses new SSRCs under the same key, and libre keeps eight. In 11 takeovers in a row,
  it decoded 30 frames/s until the seventh and none afterwards; a room without SRTP was unaffected. It ignores a new key, so a fix must keep the SSRC and
  continue above the predecessor's packet index.
- **A room's camera can take over 3 s.** In 8 kills with logging, baresip answered 15 of 19 keyframe requests. A resuming browser usually misses the first keyframe, which
  arrives before it has connected, and two ignored requests then gave 2.0 s. The 3.9 s were not logged, so their cause is inferred.
- **A tile stepped back by 300 ms** in one schedule, at a composite's handover while that tile's sender was moving too. The edge compares tiles only at a switch of rungs,
  which is the likely cause.
- A new viewer sees a phone's cached keyframe for 620 ms. In one schedule the checker counted that as a late resume from an unrelated fault.
- In one schedule a recording's first segment had no tile, and the checker, which reads only that segment, reported a late start.
- A writer that pauses for under 500 ms leaves no gap marker. A handover left up to 275 ms unmarked.
- The limit on keyframe requests starts anew on each node, so a sender that moves gets up to 4 in a second.

## First check

A model that wrote none of the code recorded what clients sent and received while node processes failed, and checked the record with its
own scripts. They share only the history file's reader with `src/checker`. The last commit checked is **ade5027**; the table names the
earlier ones. The 32-core machine was shared, at a load average of 4 to 113.

### Promises and checks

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

### Runs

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

### Fixed

| Symptom | Cause |
|---|---|
| In a simulation without faults, listeners received 41,662 speech packets from other calls, and 35% of their own. | The audio stream's ID was XXH3 of the call ID, seeded with the node ID. IDs as short as `c-0` collide. Longer group names hid it. |
| While no copy was reachable, saved segments were listed as a `writer_failed` gap. An export would then exit with 0. | A gap kept its first reason, so `no_readable_copy` was lost after another gap. The cause was found by reading; the fix came after ade5027 and has only a unit test. |
| A composite's frame left 251 ms after its predecessor. | At a switch of rungs, the old rendition's last frame waited 250 ms for a successor. It now waits 100 ms. |

### Not fixed

- A viewer that reconnects and gets another rung of the composite can see a tile step back: once in 34 simulations aimed at it, by 1,033 ms.
  The new edge does not know which tiles the viewer saw. The checker reports it. [Fixed later](tile_order_after_reconnect.md).
- A successor whose clock was 45 s ahead turned a failover into a gap of 47 s. The gap is marked, but its length is wrong. [Fixed later](cluster_clock.md).
- 14 s after a disk was corrupted, 49 to 58 segments still had two intact copies. The scrub paused for 60 s between passes. It no longer does.
- A screen share can freeze for 0.5 to 0.8 s just after its sender connects. These freezes were among the 8 late resumes above. [Two causes](browser_sdk.md#a-screen-stalled-on-its-own-second-keyframe) were removed later.
- In simulation, a room whose downlink fell to 700 kbps froze for up to 5.4 s.

### Wrong guesses

My script reported freezes of 3 s and a resume of 15.8 s that were changes of the main view. It also reported that a recording's newest
tile stepped back, mostly at the stop. A tile that leaves explains that, but the history has no other tiles of recorded frames to confirm it.
