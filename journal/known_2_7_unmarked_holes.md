# 2.7: short holes in a recording have no marker

Known from independent_check.md, with three leads that a model tester read in the code.

**Fixed:** the last 120 ms of audio before a gap or the stop (loss_13_handover_silence.md).

**Open, and not attempted:**

| Case | Cause | Expected failure |
|---|---|---|
| Up to 150 ms without a frame | A gap ends a segment, and costs a keyframe | `SegmentAssemblerTest.EndsSegmentAtShortStall` |
| Up to 500 ms before the stop | The stop's time comes from another node's clock | `TimelineTest.MarksShortHoleBeforeStop` |
| A reload, while the cluster clock steps back by more than its duration | The record cannot tell this from a handover | `TimelineTest.MarksReloadAfterBackwardClockStep` |
