# REGION-15: a host in a cell whose clock was behind could not stop the recording

Found by a model tester. With 8 s between the clocks of two cells, each stop answered "has expired after 8.0 s".

**Cause.** The home computed the request's age from a wall time of the edge's cell.

**Fix.** The request also has its age, from the edge's monotonic clock. The controller uses that for an edge of another cell. Inside a cell it keeps the time, which also covers the transit.

**Tests.** `CellClockOffsetTest`.

**Cost.** One appended field; an edge of 0.3.0 sends none, which means zero. The transit between two cells no longer counts toward the age, so a request that a cut has delayed is applied when it arrives.
