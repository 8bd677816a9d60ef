# REGION-1: a call's next meeting in a new home had no composite

Found by a model tester, without any fault, and again after a takeover.

**Cause.** An epoch is a revision of the home's etcd, plus the offset that a takeover stores in the head. Nodes [remember](../operations/doc_4_forgotten_epoch.md) the last epoch of a stream, whose ID depends only on the call's ID. The next head can have lower epochs, so those nodes dropped each frame as stale.

| Option | Why not |
|---|---|
| Forget an epoch after less than the head's retention | A paused or cut-off node starts that time late, and then shows no video for a whole meeting |
| An offset from the wall clock in each new head | `epoch` in the API would exceed 2^53, and clocks differ by up to 60 s |
| The head in the stream's ID | A failover between releases would change a stream's ID, which aborts a node of 0.3.0 |
| Order by a term of the home | A released call has no term anywhere, and a clock that stepped back would fence the new meeting |

**Fix.** A head has an ID, its first sequence number, and a rendition's location names it. Epochs are compared only within one head. A local subscriber or publisher that names another head replaces the remembered location. Messages of other nodes cannot do that, and frames carry nothing new.

**Cost.** One appended field in the head, in a location and in a start request.

**Tests.** `TokenLifetimeTakeoverTest.MeetingAfterOneThatWasTakenOverHasAComposite`, `StreamRouterTest.AcceptsALowerEpochOnlyFromAnotherHeadOfTheCall`.
