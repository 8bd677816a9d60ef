# LINK-4: a generated camera arrived in half its size, while `delivery` reported the full one

Found by a model tester, with the usual pipeline of a background blur.

**Cause.** The SDK read a track's size once. A generator has none before its first frame, so it was declared as 1280×720. A canvas that was resized kept its layers too.

**Fix.** The room's poll reads the size, and declares new layers once it has seen the same new size twice. A rotation changes nothing.

**Test.** "the layers of a generated camera follow the size of its frames" in `sdk_camera_format.test.js`

**Cost.** A [new connection](../recordings/link_6_camera_start_drops_speech.md) for each lasting change. The size is wrong for up to about a second.
