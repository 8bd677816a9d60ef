# One rule for who is in a meeting

Model testers found nine bugs in which a recording or a stream covered the wrong meeting, most without any fault. Recordings and streams each had a rule, and neither knew
of admissions, breakouts or refused joins. `MeetingPresence` is now the only rule, with two sets of timeouts.

| Question | Options | Choice |
|---|---|---|
| A newcomer after a loss | Suspend the stream as a recording is; stop it | Stop. A suspended writer keeps a destination open on a meeting that is most likely over. A stop is final, so entries wait up to 5 s after a takeover. |
| When did "admit all" admit a guest? | Rewrite each session; use `admission_sequence`; store when it began to wait | The last. A transaction takes 48 sessions, and a second "admit all" would make earlier guests newcomers. An exclusion stores the admission before it. |
| Breakouts | Count the call's `moves`; let breakouts report; poll | Poll. A move stays for 3 hours after its participant has gone, and reports would cost every breakout, recorded or not. |
| Where do polls and refused joins live? | In the controller's memory; committed | Committed, as a later last leave. Memory needs a recovery rule, and a committed absence would have to be withdrawn. Due commands precede requests, so a join after an outage sees them. |
| Whose refused joins count? | Anybody's, by the first attempt; only a departed participant's | The latter. A stranger who first tried within 5 s could otherwise be recorded minutes later. |

A wrong guess: that stopping a stream in the join's transaction is enough. The writer hears of it by a message that can be lost, so the join is answered only after the writer has confirmed.

The simulator then showed that a recall ended the polling before a lost participant had followed it. The meeting now waits for that session as for a resume.

What remains:

- A stream saves nothing that dates an outage. After a late takeover by a node that kept running, the same identity continues it for 10 s from the takeover.
- An admission that ends a stream takes effect without the writer's confirmation. An edge that is cut off from the controller can get an admission
  from the API's node, and then records the guest until it hears from a controller again.
