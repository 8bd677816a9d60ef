# Known issue 3.11: late viewer without keyframe

**Open.** A late viewer gets no picture from an H.264 camera that sends neither keyframes nor recovery points.

The developers recorded it in [h264_from_devices.md](h264_from_devices.md). No fix was attempted when this test was added.

**Cause.** A decoder starts only at one of the two, and a camera's keyframe is cached for 1.3 s.

**Expected failure.** `LateViewerSeesACameraThatSendsNoFurtherKeyframe` in `tests/integration/known_issues_test.cc`. The same camera is
shown if it answers keyframe requests.
