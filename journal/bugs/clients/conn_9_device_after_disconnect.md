# CONN-9: a disconnected room opened the camera, and never released it

Found by a model tester, whose participant was removed while the microphone's permission prompt was open. The application's next line opened the camera, and `disconnect()` returned early for a room that was already closed.

The local participant now refuses to turn a source on once its room is disconnected. Test: `tests/browser/breakouts.test.js`. It costs nothing.
