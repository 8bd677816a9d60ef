# CORE-101: speech that was not being saved left `health` at `ok`

**Found by** a model tester, with a slow disk.

**Cause.** Only the composite's writer reported a fault.

**Fix.** A track ledger whose oldest segment has waited for 2.4 s reports that to the controller, and the recording is `not_saving` until 2.5 s after the last such report.

**Test.** `RecordingStopTest.ReportsSpeechThatIsNotBeingSaved`.
