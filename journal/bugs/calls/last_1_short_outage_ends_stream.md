# LAST-1: a short outage after a takeover ends a live stream

Found by a model tester, on real processes, in four of four runs. Commit 2853a0b6 introduced it.

**How it showed.** The node with a call's controller and its only participant was killed, and the takeover was prompt. Then the monitors paused for 1 s, or etcd for 4.5 s. The participant joined again within 10 s,
and the stream stopped with `meeting_ended`. The recording continued.

**Cause.** `ControllerService::RunMaintenance` raises `availability_time` in each outage, also in one that follows the takeover. `StreamedMeeting` compared it with the takeover's time only at the join,
so a prompt takeover then counted as late. `IsPromptRejoin` had the same expression for a room's redial into a breakout.

**Fix.** `PresenceTracker` stores the availability time at the takeover, and both ask it. No cost.

**Test.** `MeetingRulesTest.OutageAfterAPromptTakeoverDoesNotEndTheStream` fails without the fix. The tester's script holds with paused monitors and with paused etcd.
