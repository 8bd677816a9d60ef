# Refusals of a large event, and of the planned load

## Does the reserve need them?

0.3.0 was reported to refuse rooms of a large event that 0.2.1 had served, some for a minute. The report's command was not kept. `peak_event.toml` without its faults, with a ramp of 30 s, shows it at `--scale 0.01`:
186 clients are refused, and 178 of them until the end. The six nodes then carry 1,700 participants each, at a mean load of 57.7%. At `--scale 0.015` the load is 44%, and nobody is refused.
So the refusals come from the limit of 58%, and not from a forecast.

**Wrong guess.** I expected rooms to be overweighted, since each counts as a browser. The forecast learns the cost per weight, and was within 3 points of the load.

The test is a zone's loss: six simulated nodes of one core, 200 browsers in small calls, and one event. One seed per row. "No limit" is a probe build, and the shares are of the admitted seconds from 5 s after the loss.

| Rooms | Offered load | With the limit: refused; served | No limit: served | 0.2.1: served | Resumes over 3 s, in that order |
|---|---|---|---|---|---|
| 900 | 49% | 0; 1 | 1 | 1 | 0; 0; 0 |
| 1,000 | 53% | 0; 1 | 1 | 1 | 0; 0; 0 |
| 1,150 | 59% | 8; 1 | 1 | 0.85 | 0; 0; 0 |
| 1,300 | 65% | 145; **0.92** | 0.83 | 0.69 | **6**; 6; 400 |
| 1,450 | 71% | 330; 1 | 0.11 | Not run | 0; 42 |

**The reserve needs the refusals.** What 0.2.1 admitted beyond it, it could not serve through a zone's loss. The limit stays.

The row of 1,300 shows that the limit has no slack. That cluster stopped at a true load of 60.6%, because the measured load is a median of samples, which leaves out the bursts of keyframes: it was 58.8%.

The trace also found [a regression](../bugs/calls/event_1_write_budget_limits_large_events.md) that refused a large event on an idle cluster.

One call commits about 1,700 joins per second. Of 8,000 rooms that dial within 1 s, half get 503 after 1.8 s, and join at their second attempt. 0.3.0 does the same.
In `peak_event.toml --scale 0.05`, the simulator makes all 8,000 rooms dial again when their media starts. Their leaves precede their joins, so each is refused once to three times, within 7 s.
That run now serves 90% of the rooms' seconds, without a violation. The commit rate of one call stands in the way: a transaction has at most 48 sessions.

## PLAN-1

In 3 of 40 seeds, `PlannedClusterTest`'s workload had refusals at a true load of 40%. One of them, at the end of the ramp:

| Mean of six nodes | Load, % |
|---|---|
| Measured | 42 |
| With the admitted clients whose media has not started | 46 |
| With the reservations of new calls | 61 |

A join should ignore the 15 points of reservations, and a new call 8 of them. But a node knew only its own reservations, and subtracted those. The node with the fewest had 1 to 3 points, and so refused even joins.

| Variant | Seeds with a refusal | A burst of twice the capacity, then a zone's loss: seeds below 0.999 |
|---|---|---|
| Before | 3 of 40 | 0 of 24; 162 of 300 clients were refused |
| Nodes publish their reservations, and subtract the cluster's mean | 1 of 40 | 0 of 8 |
| That, with an allowance of 12 points | 0 of 40 | 1 of 8, and a quarter more joins to running calls refused |
| **That, with 8 points. A reservation fades from the call's latest join on, and not from 1 s after it** | 0 of 80 | 1 of 32; 143 were refused, and the load stopped at 57 to 60% |

The test is `OverloadControlTest.DiscountsTheReservationsOfOtherNodes`. The cost is one appended field in a node's load.
