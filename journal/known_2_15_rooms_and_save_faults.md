# 2.15: rooms were not told that saving has failed

Known from the project's own notes. The composite showed "REC" while nothing was saved.

**Cause.** The overlay had no field for the fault.

**Fix.** The indicator reads "REC: NOT SAVING". A room without the composite is still not told.

**Test.** `SoftwareEncoderTest.IndicatorHasWarningWhileRecordingIsNotSaved`.

**Cost.** Buffered frames that are saved later show the warning too.
