# DASH-2: the dashboard showed no speech gaps

Found by a model tester. A recording that lacked speech had "0 s missing" and "No gaps".

**Cause.** The panel never read `speech_gaps`.

**Fix.** It lists and counts them.

**Test.** `dashboard.test.js`, "a recording that lacks only speech"

**Cost.** None.
