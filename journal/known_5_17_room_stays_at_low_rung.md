# Known issue 5.17: room stays at low rung

**Open.** A room can stay at 90p or 360p for 12 s after packet loss has ended.

The developers recorded it in [room_rung.md](room_rung.md). No fix was attempted when this test was added.

**Cause.** Not traced for this workload.

**Expected failure.** `tests/faults/known_issues/room_stays_at_low_rung.toml`, the workload of random seed 531004219, violates `liveness`: a
room still gets 90p after the recovery deadline. It depends on one simulated history, so a pass after an unrelated change shows no fix.
