# CELL-11: simulated clients left a healthy region when one of its cells was down

Found by tracing `return_to_region_seed_3023.toml`.

**Cause.** The load generator probed two random nodes of each region, so a quarter of its clients probed only the lost one of two cells. They joined in a distant region, lost packets on that link, and froze when they moved back.
The SDK probes two URLs that `ListRegionUrls` takes from different cells.

**Fix.** The load generator spaces its probes in the same way. With 24 seeds of that workload, `isolation` failed in 3 runs before and in none after, and `recording` in 3 and 1.
