# DASH-4: the dashboard called a damaged recording degraded

Found by a model tester. The figure counted it as degraded, the filter of that name listed nothing, and there was no alert.

**Cause.** The count covers three healths.

**Fix.** A filter has all three. An alert names the damaged ones among the five IDs that the cluster reports. A listing by health alone would examine the whole catalog every few seconds.

**Test.** `dashboard.test.js`, "a damaged recording"

**Cost.** Up to five listings of one call every 15 s, while a recording lacks a copy. With more such recordings, the alert can miss a damaged one until they are repaired.
