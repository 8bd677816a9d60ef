# SKEW-1: after a resume, a viewer got no video from a cell with an earlier clock

Found by the random simulation, in 9 of its first 400 seeds with `cell_skew_s`.

**How it showed.** After any failover, a source of another cell stayed frozen for as long as the two clocks differed, up to 60 s. With the sender's clock ahead by over 1 s, it stayed frozen for good.

**Cause.** A resumed viewer starts only at a keyframe that was published after its previous connection ended. `Frame::publish_time` was on the clock of the sender's cell, and the viewer's edge compared it with its own.
The same comparison decides whether a slide precedes an admission, whether a cached picture is live, and a frame's forward delay.

**Options.** An age in each message loses the time in a queue between the regions, so a stale keyframe would count as new even with synchronized clocks. An offset from the monitors needs a new path to every node.

**Fix.** The relay converts a frame's times where it enters a cell, so no reader knows of other clocks. `RemoteClocks` estimates the offset from the least delayed recent message.

**Tests.** `resume_with_skewed_cells.toml` fails without it. `RemoteClocksTest`.

**Cost.** One appended field in each frame message of a deployment, and none in a single cell. With skewed clocks, each video frame from another cell is copied once. Frames of a 0.3.0 node are not converted.
