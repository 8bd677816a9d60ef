# CELL-12: a move back to a region extended that region's recovery

`return_to_region_seed_3023.toml` began to fail with [the shorter cell lease](../../decisions/cell_fence_time.md), which changed its timing.

**Cause.** A client moved back as soon as its region answered, so the move ended 2 to 3.5 s after a cell's return. Each move freezes a phone for 0.4 to 0.7 s. Video that had resumed was thus stopped again at the deadline of 3 s.

**Change.** A client moves back once the region has answered twice, 3 s apart. That also keeps it away from a region that fails again at once.

**This does not remove the freeze**, which now follows the recovery. Of the random regional seeds 1 to 120, five fail before and after: 68 and 74 pass now, 43 and 104 fail with another move that was not traced, and 111 has the freeze after `recovered_by_s`.

**Test.** `freeze_on_return_to_region.toml`, which was the expected failure. It runs 6 s longer, so that it still has the moves. The SDK's part has no test in the project, and was run once against a mocked connection.

**Cost.** A client stays in a distant region for 3 s longer.
