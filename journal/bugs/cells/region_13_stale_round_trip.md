# REGION-13: after a route had become much longer, the API refused the other region's calls for 45 s

Found by a model tester, with a round trip that rose from 10 to 290 ms.

**Cause.** A cell's round trip was the lowest of 16 to 32 samples on each of five links, which get one sample per 2.5 s. The link to a failed monitor kept its value for good, and a node learned a new one only with its next lookup.

**Fix.** Each monitor probes each cell every 500 ms, takes the lowest of the last four answers, and tells its nodes of a change. Longer timeouts for the API alone would have left all other requests between cells with the old value.

**Test.** `CellLinksTest.ApiFollowsARouteThatBecomesMuchLonger`.

**Cost.** Two more requests a second from each monitor to each cell. Requests can still be refused in the first 2 s after such a change.
