# The remaining comparisons of two cells' clocks

Found by a model that read each use of a wall time in `src/call` and `src/gateway` after REGION-11, 14 and 15. Each row is reproduced in `cell_clock_takeover_test.cc`, with clocks 55 s apart.

| How it showed | Cause | Fix |
|---|---|---|
| A node whose own clock was behind created no call: 503 after 2.5 s. | The cell's services ran on the node's clock, not the cluster's. So did the stream router, and `takeover_time`. | They use the cluster clock. |
| After a takeover, a reload was not recorded, and a live stream's timestamps jumped. | The partner compared the copy's times with its own clock. | It measures the offset, and `InheritCall` converts the times. |
| The lost cell's recording stopped 55 s too early or too late. | `takeover_time` is on the partner's clock. | The lost cell converts it, also for its usage meter. |
| A breakout's token was refused, if the main call's home was ahead. | The link's request had "expired" on arrival. | A request of another cell counts from its arrival. |
| The recording stopped during breakouts, or recorded a later meeting. | The edge's, the breakout's and the main call's join times were compared. | Each of the three messages has its sender's time, by which the receiver converts. |

**Wrong guess.** The first version converted the times and changed nothing, because the probe read the nodes' own clocks, which agreed. That led to the first row.
The first tests stepped one cell's clock back, which the cluster clock slews. They now step the other cells forward.

**Not done.** `ClockOffset` is the only way to convert, but a remote time still has the type `WallTime`, so the compiler does not reject a missing conversion. These stay unconverted:

- The loss times and origins of sessions in a copy, whose number has no bound in one transaction.
- A participant's join time in a resume token, when it resumes in another cell.
- Expiry times of hours, and the order in which participants are displayed.

**Cost.** One probe a second per protected cell. Four appended optional fields: 9 bytes in each report, join and breakout poll between cells. A time from another cell is late by the message's transit.
