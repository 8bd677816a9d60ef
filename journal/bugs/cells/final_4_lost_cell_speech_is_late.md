# FINAL-4: speech that a lost cell delivers to a restarted home is recorded late (open)

Found by a model tester, on real processes: 3 of 3 runs, with three faults within 2 s.

**How it showed.** About 100 packets were up to 0.7 s late in the track.

**A guess at the cause.** `DeliverLastBatch` repeats a batch with its original `queue_delay`. If that is the receiver's first batch, the time of the retries counts as zero.

**No fix was tried, and it has no test.**
