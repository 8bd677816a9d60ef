# GATE-4: allowing a source turned a telephone's microphone on

Found by a model tester with a `viewer` PIN.

**Cause.** The SDK turns a forbidden source off. Nothing did that for a room, whose sources were only dropped while they were forbidden.

**Fix.** `TelephoneControls` turns a forbidden microphone or camera off in the room's record, so that survives a failover. An unmute with `*6` turns on what is allowed. The caller hears `muted` when its microphone is allowed again. A moderator's unmute opened the microphone silently too, although the caller had last heard `muted_by_host`; it now plays `unmuted`.

**HOSTING-3.** In the first version any `*6` turned an allowed camera on, instead of muting. A model tester found that a telephone whose camera had once been forbidden then stayed audible.

**Cost.** A promoted room must press `*6`. The room's record has one appended field.

**Test.** `SipEntryTest.AllowedSourcesStayOffUntilTheCallerPressesAKey`.
