# GATE-16: a guest who was sent to wait during a handover got the roster back

Found by a model tester, who drained the guest's node 0.45 s before the change. The SDK held the new connection's roster during the handover, and replayed it after the room had been cleared.

An `access` message with `is_waiting` now drops the held messages that describe the call. Test: `tests/browser/breakouts.test.js`. It costs nothing.
