# ROOM-3: open

Found by a model tester; no fix was attempted. A takeover just after a room's re-INVITE can repeat an SDP version, and the room is not heard.

A test with this ID is expected to fail.
