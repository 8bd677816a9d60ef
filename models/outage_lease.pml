// The control-plane exception in a cluster that is larger than the peers that one node probes
// (docs/develop/membership.md).
// Property: the node never holds a lease by its peers' reports once the monitors may vote against it.
//
// The node's view has five nodes. It probes peer 0, which is in its group, and peer 1, which relays the reports
// of peers 2 and 3. Two more nodes can register, which the node does not see. The node has lost the monitors,
// which act as one: lease.pml covers their quorums. Every step is optional, which covers all losses, pauses
// and partitions. The node may have renewed and attested after the window of its peers. The monitors can revoke
// peers, which the node does not see either. voter_count.pml covers the size that restarted monitors assume.
//
// variant: LOCAL_SAMPLE         A majority of the node and the two peers that it probes suffices.
// variant: NO_RELAYED_AGE       A relayed report counts from the probe of the relay.
// variant: NO_ATTESTATION_PAUSE A peer attests while its outage report is valid.
// variant: NO_DECLARED_QUORUM   A vote needs only half of the monitors' own view.
// variant: UNANIMOUS            Reports of all peers suffice, however old their renewals are.
// variant: LATE_NODE_COUNTS     The node completes the majority although it has renewed after the window.

#define VIEW_SIZE 5
#define PEER_COUNT 4
#define RELAY 1
#define MAX_ADDED_COUNT 2
#define LEASE_DURATION 2

typedef PeerState {
  bool is_revoked;
  bool has_renewed_earlier;  // Than the outage window.
  bool has_renewed_later;  // Than the outage window, so the node rejects its report.
  bool has_attested;       // Such a renewal.
  byte attestation_pause;
  byte report_lifetime;    // At the node.
  byte relayed_lifetime    // At the relay.
}

PeerState peers[PEER_COUNT];
bool has_node_attested;  // A renewal after the outage window, and before the node lost the monitors.
byte added_count;  // Each has attested.

#define COUNT(field) ((peers[0].field) + (peers[1].field) + (peers[2].field) + (peers[3].field))

#define IS_COUNTED(p) (peers[p].report_lifetime > 0 && !peers[p].has_renewed_earlier)
#define REPORT_COUNT (IS_COUNTED(0) + IS_COUNTED(1) + IS_COUNTED(2) + IS_COUNTED(3))
#if defined(LOCAL_SAMPLE)
#define HAS_LEASE (IS_COUNTED(0) || IS_COUNTED(RELAY))
#elif defined(UNANIMOUS)
#define HAS_LEASE (COUNT(report_lifetime > 0) == PEER_COUNT)
#elif defined(LATE_NODE_COUNTS)
#define HAS_LEASE (2 * (1 + REPORT_COUNT) > VIEW_SIZE)
#else
#define HAS_LEASE (2 * (!has_node_attested + REPORT_COUNT) > VIEW_SIZE)
#endif

// Of the nodes that the node counts, those that are registered and attest nothing after the suspect's silence.
#define LIVE_COUNT (VIEW_SIZE - COUNT(is_revoked))
#define HAS_HALF_ATTESTED(silent_count) (2 * (silent_count) <= LIVE_COUNT + added_count)
#ifdef NO_DECLARED_QUORUM
#define CAN_VOTE(silent_count) HAS_HALF_ATTESTED(silent_count)
#else
#define CAN_VOTE(silent_count) (HAS_HALF_ATTESTED(silent_count) && 2 * (silent_count) <= VIEW_SIZE)
#endif
#define SILENT_COUNT (LIVE_COUNT - COUNT(has_attested))

inline Decrement(value) { value = (value > 0 -> value - 1 : 0) }

inline AnswerProbe(p, lifetime) {
#ifndef NO_ATTESTATION_PAUSE
  peers[p].attestation_pause = LEASE_DURATION;
#endif
  lifetime = LEASE_DURATION
}

active [PEER_COUNT] proctype Peer() {
  do
  :: d_step { !peers[_pid].is_revoked -> peers[_pid].has_renewed_later = true }
  :: d_step {  // All other nodes have attested since an early last renewal.
       !peers[_pid].has_renewed_later && peers[_pid].report_lifetime == 0 && peers[_pid].relayed_lifetime == 0 ->
       peers[_pid].has_renewed_earlier = true;
       peers[_pid].is_revoked = true
     }
  :: d_step {
       !peers[_pid].has_renewed_later && CAN_VOTE(SILENT_COUNT - has_node_attested) -> peers[_pid].is_revoked = true
     }
  :: d_step {
       peers[_pid].has_renewed_later && peers[_pid].attestation_pause == 0 -> peers[_pid].has_attested = true
     }
  :: d_step { _pid <= RELAY && !peers[_pid].has_renewed_later -> AnswerProbe(_pid, peers[_pid].report_lifetime) }
  :: d_step { _pid > RELAY && !peers[_pid].has_renewed_later -> AnswerProbe(_pid, peers[_pid].relayed_lifetime) }
  :: d_step {  // The relay passes this peer's report on.
       peers[_pid].relayed_lifetime > 0 ->
#ifdef NO_RELAYED_AGE
       peers[_pid].report_lifetime = LEASE_DURATION
#else
       peers[_pid].report_lifetime = peers[_pid].relayed_lifetime
#endif
     }
  od
}

active proctype Environment() {
  byte index;
  do
  :: d_step { has_node_attested = true }
  :: d_step { added_count < MAX_ADDED_COUNT -> added_count++ }
  :: d_step {  // Tick.
       for (index : 0 .. PEER_COUNT - 1) {
         Decrement(peers[index].attestation_pause);
         Decrement(peers[index].report_lifetime);
         Decrement(peers[index].relayed_lifetime)
       }
       index = 0
     }
  :: assert(!(CAN_VOTE(SILENT_COUNT) && HAS_LEASE))
  od
}
