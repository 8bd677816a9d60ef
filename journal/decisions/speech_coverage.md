# Completeness needs proof

**Problem.** In 0.3.0 a recording was complete unless a controller noticed a failed edge and wrote a marker. That notice lived in one node's memory, and a successor inferred it
from the sessions 0.8 s after the takeover. Model testers cancelled it with a stop, an end, a reload, a leave and a quick restart (MEET-10, MEET-11), and found failures that it never noticed (READ-4).
Each lost 6 to 8 s of heard speech with `health: ok`. A stop also answered `stopped` before an edge had committed its ledger (MEET-7).

**Decision.** The call's head lists each edge that can have speech, until the edge confirms. The stop moves that list to the recording's record. `docs/develop/speech-coverage.md` has the protocol.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where is the list while the recording is active? | In the head, which a join rewrites anyway | In the recording's record: each entry would cost a read, a write that conflicts with the ledgers' writers, and three disk copies. |
| Open a ledger for each declared microphone instead? | No | It solves the unmute, but not a start that the edge has not seen or a resume in an outage, so the list is still needed. It also costs three syncs per 2 s for each muted edge. |
| Does a muted microphone count? | Yes | Otherwise READ-4 stays: a report of the unmute can be lost with the node. |
| What does the crash of a muted edge report? | An ordinary gap, and `incomplete` | The design proposed a reason `unconfirmed` that leaves `health` at `ok`. READ-4 would then lose heard speech in a recording that is `ok`. |
| How does a join list its edge? | The join request tells the controller, and a due command precedes it in the same transaction. | A field of `JoinCall`: the resume needs the due command anyway. |
| An entry of an edge that has dropped the call | The controller probes it, and the edge sends an ordinary report. | A second confirmation protocol |
| A live edge that does not answer the stop | The recording stays `stopping`, as with an open ledger. Only an edge of another cell times out. | A marker after 5 s: a slow etcd would make complete recordings `incomplete`. |

## Wrong guesses

- **The head's time is enough for a marker.** It is the edge's join, so the gap of an automatic stop began 6 s early in a test, and would begin hours early in a long meeting. Each stop is now preceded by a command with the controller's current times, in the same transaction.
- **Removing the last entry at once is harmless.** Until the meeting's absence is committed, 5 s later, a lost participant can resume on any node without etcd, and nothing would be listed. The last entries now stay until then.
- **A failed edge always needs a write of the record.** Most have an open ledger, whose recovery marks them. Such an edit is now dropped from the transaction, so it cannot conflict with that recovery.
- **A ledger of the failed node covers its edge.** On a controller it can hold only a remote edge's speech. Ledgers now say whether they are forwarded.
- **Admitting the late ledger fixes MEET-9.** It would have repeated MEET-7 for video, so the composite's node is pending too.

## Cost

Write transactions of etcd in the 8 s after each step, in the simulator: five nodes, and one recorded call whose participants all speak. The counts are deterministic.

| Step | 0.3.0 | Now |
|---|---|---|
| Nothing | 0 | 0 |
| Start, with two edges | 7 | 7 |
| Join on a listed edge; on a new edge | 2; 3 | 2; 3 |
| Resume on a new edge, which empties the old one | 2 | 4 |
| Crash of an edge, and the resume on a new one | 8 | 10 |
| An edge's last participant leaves | 3 | 3 |
| Stop, with two edges | 8, and 33 ms | 8, and 36 ms |

`ronde simulate workloads/peak_mix.toml --media-share 0.02` has 2,383 transactions of etcd with 0.3.0 and 2,396 now, and 128,018 and 128,039 control messages. The second build also has the round's other changes.
CPU time on real processes was not measured. A stopped record is 6 bytes larger for one ledger. The cost at a zone's loss was not measured; by the table it is up to two transactions per recorded call.

## The simulator's check

It now covers scripted calls, whose clients reload, resume and stop during outages, and reads the tracks at the first `stopped` answer too. With this check, 0.3.0 fails 6 of seeds 1 to 200, each with unmarked loss of
delivered speech, and the present code fails none. The causes of those six were not examined, so they do not show that random faults reach MEET-10; the integration tests do.
It still skips up to 0.5 s before the first frame (OPEN-11), which 3 of 60 seeds with regions showed, and the last 0.1 to 0.5 s before a stop, which may be in transit.

Of the new seeds 7001 to 7400, one fails this check and one `composite_deadline`. In seed 7107 the track lacks a speaker's last 0.3 s before the stop, 12 s after jitter on an uplink.
By reading, that speech is placed late, and playback extends beyond a stop only for speech that ends over 0.5 s after it. The earlier check skipped that time. It is not fixed.

## What stays open

- A participant resumes on an unlisted edge during an outage of etcd, others stay on the old edge, and every node of the call fails in that outage. The markers then start at the old edge's crash. Closing this means refusing resumes without etcd.
- A restore of etcd drops the list. A marker written before all disks have reported could take the number of a ledger that the backup lacks.
- [OPEN-3](../bugs/recordings/open_3_resume_within_four_seconds.md) and [OPEN-39](../bugs/recordings/open_39_false_speech_gap.md).
