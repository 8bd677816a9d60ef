# A room's own tile, and participants without a camera

## Problem

A speaking room filled 64% of its own screen, and a voice call was a black picture.

## Decisions

Each edge reports up to two viewers of each composite, which is enough for the controller to tell one from several. A viewer counts for the rung that it waits for and
for the one that it is sent meanwhile; otherwise it could be attached to a composite that leaves out another room.

| Case | Choice | Reason |
|---|---|---|
| One viewer, no recording | No tile of its camera | It also saves decoding 720p H.264, a quarter of such a composite's cost. |
| That viewer is alone | Its own tile | Someone who dials in first can check the camera. |
| Several consumers | The shared composite, with all tiles | See below |
| Participants without video | Named tiles in free cells only | Smaller cameras would change the layers, and so the cost, of every call with a listener. |
| Muted participants who never spoke | No tile | The controller cannot tell them from an audience. |

## Not built: a further rendition for the speaking room

In the speaker layout, a room that shares its composite is still its own main view while it speaks. A rendition of its own would start at each change of speaker, with a
keyframe for the room at both ends, and needs a composite's identity to be more than its rung in positions, stamps and the checker. By calculation it adds about two
encodes to the 40 composites of `peak_mix`. Switching the shared composite to a grid while a room speaks would be free, but takes the speaker view from the
recording and the other rooms.
