# An admission reached the edge before the end of the recording

Found by the simulator's check of meetings. The guest's first `call` message said that it was recorded.

**Cause.** The state without the recording depended on the settings with the admission.

**Fix.** The controller first publishes that state under the previous settings.

**Cost.** One more state for such an admission.

**Test.** `hosted_meeting_check.cc`, in random seeds.
