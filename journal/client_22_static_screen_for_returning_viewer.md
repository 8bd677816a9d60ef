# CLIENT-22: a viewer who had seen a static screen did not get it again (partly fixed)

Found by a model tester. After a drain or failover of the viewer's node, or after hiding the element, it was black until the next slide. A WHEP viewer whose main view returned to a static screen kept the last picture of the share that had ended.

**Cause.** The node sends a viewer only frames after its position, and the cached frames of a static screen are at or before it.

**Fix.** The SDK's screens now repeat their last frame ([CLIENT-21](client_21_slide_drawn_during_pause.md)). The tester's three SDK cases hold.

**Open** for senders that repeat nothing and ignore keyframe requests, as a WHIP sender may. No change of the node was tried. The cache starts at the last keyframe, so replaying it would show earlier slides again and break the order of frames. A fix needs a keyframe of the last picture, which the node would have to encode.

**Tests.** In `sdk_static_screen.test.js`, "returns to an element that was hidden" and "returns after the viewer's reconnection" fail without the fix. The test named CLIENT-22 is the expected failure.
