# OPEN-8: repair waited 15 minutes after a zone's failure

Found by a model reading the code. With a zone down, stopped recordings stayed at two copies for 15 minutes, so two further failures lost segments.

**Cause.** One delay served two purposes: to leave the survivors' network to the failover, and to avoid copies if the zone returns. Only the first is worth a risk to saved data, and it takes seconds.

**Fix.** The delay is 10 s. Segments with one copy and active recordings never waited.

**Cost.** A zone that returns after minutes has caused copies, at up to 1 Gbps per survivor, which the check removes afterwards. Their effect on the survivors' calls was not measured.

**Test.** `RepairLoadTest.TwoFailuresDuringAZoneOutageLoseNoSegment`, formerly an expected failure. `StoppedRecordingsWithTwoCopiesWaitForTheFailoverOfAZone` asserted the old delay, and now makes the same assertions within the new one.
