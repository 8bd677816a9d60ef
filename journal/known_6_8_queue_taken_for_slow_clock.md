# Known issue 6.8: a queue was taken for a slow clock (partly fixed)

Known from reading. In 13 of 20,000 random seeds a camera's frame was 251 to 310 ms late without a flag. Seed 710001189 was traced; 710002358 and 710002796 pass with its fix.

**Cause.** The reference transit time rose by a quarter of the capture time, whatever the reason for the delay. An uplink queue that grew by 290 ms in 11 frames
had 100 ms of that forgiven.

**Fix.** A frame that took 200 ms longer than the fastest of the last second is late, and the reference returns to that minimum. Only a drift that was measured is exempt.

**Tests.** `TransitWindowTest.DoesNotTakePartOfAGrowingQueueForASlowClock`, `queue_taken_for_slow_clock.toml`. Of 600 generated workloads with link faults, 53 had this violation before and none has now.

**Cost.** 48 bytes per stream. A sender with a slow clock has less margin for jitter: 170 ms at 0.97 of real time.

**Open.** A growth of under 200 ms per second (`TileStateTest.FlagsATileWhoseDelayGrowsSlowly`). Its arrivals equal those of the clock at 0.84 that
`TransitWindowTest.FollowsSlowClock` must not flag, so no rule on arrivals satisfies both. It needs a second signal, such as the delay of sender reports; that was not tried.

**Failed attempt.** With `kInitialMaxDrift` at 0.05, `FollowsSlowClock` fails, and the tile still has no flag after 5 s. A steady rise is adopted after 1.5 s, since a tile whose frames
arrive must move within 2 s.
