# Known issue 3.12: the resident set grows (open)

The developers recorded it in [real_scale_runs.md](real_scale_runs.md), where no allocator setting ended it.

**Measurement.** `workloads/soak.toml`, extended to 90 minutes with the same rate of unrecorded calls, on 92365bde and an oversubscribed machine. Five nodes kept their processes. Their resident sets were 60 to 65 MiB after 10 minutes,
75 to 84 after 50, and 80 to 94 after 80. From minute 50 on, the worst grew by 16.4 MiB per hour, and the main thread's heap in use by 3.7. The run also had 153 violations of frame rates and deadlines.

**Wrong guess.** The curve was expected to level off in the second hour. It had not by minute 90.

**Leads.** Call history holds up to 20,000 records per node, and was probably not full. etcd gained 399 keys, where the workload's bound of 87 predates the fences and stop markers.

**No fix was built,** and no test in CI shows it.
