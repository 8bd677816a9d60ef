# CORE-78: a recording that lost its controller gets no slot

Found by a model tester: two of five nodes failed silently, and four renditions competed for three slots. Viewers' composites took them 0.6 s
after the fault. The recorded call's participant resumed after 2.2 s, and its recording stayed at `no_encoder`.

**Cause.** `SlotShortage` estimates the failed nodes' load by the survivors' mean, so it began no reservation. And a call that lost its controller
asks for a slot only once a participant resumes, which can be later than the reservation's 900 ms.

**Failed attempt.** `SlotShortage` took the failed nodes for full, and reserved for 2.5 s. The test's recording then got its slot. But with seven rooms' composites on five
simulated nodes of two slots, a pause of two nodes violated `resume` in 12 of 12 seeds, against none. With 1.8 s the longest resume was still over 6 s in 11 seeds, against
1.8 s before. Both were undone.

**Open.** A fix has to reserve
one slot for each displaced recording, or preempt a composite, and both need coordination between controllers that does not exist.

**Test.** The expected failure `FullEncodersTest.RecordingThatLostItsControllerPrecedesCompositesOfViewers`.
