# A tile was 420 ms late without a flag

Found by `--random-faults --seed 7181`.

**Cause.** A camera's uplink queue grew steadily for 1.5 s, and was adopted as a clock at 44% of real time. The sender then paused for 0.5 s. Its next frame was no later than the previous one, which no slow clock allows,
but the drift fell only from 0.83 to 0.78. The next queue therefore counted as that clock's drift.

**Fix.** A pause during which the transit time rises 200 ms less than the drift predicts discards the drift.

**Test.** `TransitWindowTest.KeepsItsDriftThroughAPauseOnlyIfTheClockFallsBehind`.

**Still so.** A queue that grows steadily and without a pause cannot be told from a slow clock by arrival times. That would need the times in the sender's reports.
