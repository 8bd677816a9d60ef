# Limits on the memory and pixel rate of one source

**Problem.** A picture of skipped macroblocks takes 14 bytes at any size. A sender of a few kbit/s thus kept 17 pictures of 55 MB
([READ-2](../bugs/crashes/read_2_decoder_memory.md)). Only the size of one picture was limited.

| Option | Result |
|---|---|
| Enforce the level in the SPS | Senders misstate it, the attacker chooses it, and it covers only H.264. |
| Lower the largest picture to 4K | It breaks the documented 8K, and leaves the rate and AV1's pictures per frame unbounded. |
| **Count each allocation** | One rule for all five decoders, through the allocator hooks of libavcodec, libvpx and dav1d. It also sees hidden pictures. |

320 MiB holds the five references of H.264's highest level and the current picture. libavcodec keeps motion vectors beside each picture, so it gets three.

The rate is a token bucket of 700 million pixels per second. 4K at 60 frames/s needs 498 million, and libvpx's borders count too. Frames wait for tokens
instead of failing, because a static screen's replay is a legitimate burst. Only a queue that overflows meanwhile is an error.

A source that exceeds a limit is suspended for 3 s. Without that, it would show five pictures after each keyframe, never count as undecodable, and
allocate 320 MiB several times per second.

Pictures above 16 million pixels, and a static screen's still picture, use the background threads: one such item holds a thread for longer than a frame interval.

**Not bounded.** The sum over a node's sources, which only the encoder slots limit. The pictures of VP9 and AV1 are also copied for display, beside the budget.
