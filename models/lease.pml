// The lease of one node, with the control-plane exception (docs/develop/membership.md).
// Property: the node never holds a lease once its revocation is in the metadata store.
//
// There are three monitors, the node and two peers, which it probes directly. Every step is
// optional, which covers all losses, pauses and partitions. A delayed grant or report only shortens a lease,
// since a lease counts from the request, so these messages arrive at once, whichever monitor forwards them.
// The grace period only delays votes, so it is left out. Transactions can be applied at any later time.
// Time advances in ticks, at the same rate everywhere. The set of nodes is fixed, so the model
// needs only the upper end of the outage window, and accepts more reports than the code does.
//
// variant: NO_SILENCE_TIMEOUT    A monitor votes before the lease that it granted has ended.
// variant: NO_VOTE_MAJORITY      One vote revokes.
// variant: NO_GRANT_MAJORITY     One grant renews.
// variant: NO_WITHHOLDING        A monitor grants while its vote is outstanding.
// variant: NO_VOTE_CONDITION     The revocation is not conditional on the voters' keys.
// variant: NO_RESTART_WRITE      A restarted monitor grants without a recent renewal or a rewrite of its key.
// variant: NO_VOTE_EXPIRY        The votes of a monitor's earlier process can be used at any later time.
// variant: NO_NODE_QUORUM        A monitor votes without attestations from half the nodes.
// variant: NO_ATTESTATION_PAUSE  A peer attests while its outage report is valid.
// variant: NO_RENEWAL_COMPARISON The node accepts the report of a peer that lost the monitors much later.
// run-options: -m3000000

#define MONITOR_COUNT 3
#define PEER_COUNT 2
#define LEASE_DURATION 2
#define RENEWAL_LEAD 1

#ifdef NO_SILENCE_TIMEOUT
#define SILENCE_TIMEOUT 1
#else
#define SILENCE_TIMEOUT 2
#endif

#ifdef NO_VOTE_MAJORITY
#define VOTE_QUORUM 1
#else
#define VOTE_QUORUM 2
#endif

#ifdef NO_GRANT_MAJORITY
#define GRANT_QUORUM 1
#else
#define GRANT_QUORUM 2
#endif

typedef MonitorState {
  byte grant_age;                 // Saturates at LEASE_DURATION.
  bool is_withholding;
  bool is_vote_valid;             // The key in the store has the revision of an unexpired vote.
  bool is_in_transaction;         // A revocation in flight holds that vote.
  bool knows_revocation;
  bool is_restarted;              // The process has not rewritten its key yet.
  bool has_renewed_later[PEER_COUNT];  // RENEWAL_LEAD or more after this monitor's last grant.
  bool has_attested[PEER_COUNT];       // Such a renewal.
}

MonitorState monitors[MONITOR_COUNT];
byte attestation_pause[PEER_COUNT];
byte outage_lease;
bool is_revoked;

#define COUNT(field) ((monitors[0].field) + (monitors[1].field) + (monitors[2].field))
#define HAS_LEASE (COUNT(grant_age < LEASE_DURATION) >= GRANT_QUORUM || outage_lease > 0)

#ifdef NO_NODE_QUORUM
#define HAS_NODE_QUORUM(m) true
#else
#define HAS_NODE_QUORUM(m) (monitors[m].has_attested[0] && monitors[m].has_attested[1])
#endif

#ifdef NO_RENEWAL_COMPARISON
#define ACCEPTS_REPORT(p) true
#else
#define ACCEPTS_REPORT(p) (COUNT(has_renewed_later[p] == false) >= GRANT_QUORUM)
#endif

inline ClearAttestations(m) {
  monitors[m].has_attested[0] = false;
  monitors[m].has_attested[1] = false
}

inline Attest(m, p) {
  !monitors[m].is_restarted && monitors[m].has_renewed_later[p] && attestation_pause[p] == 0 ->
  monitors[m].has_attested[p] = true
}

// Its votes to other monitors, and their transactions, are part of `is_vote_valid`.
active [MONITOR_COUNT] proctype Monitor() {
  do
  :: d_step {  // Grant.
       !monitors[_pid].is_withholding && !monitors[_pid].knows_revocation ->
       monitors[_pid].grant_age = 0;
       monitors[_pid].has_renewed_later[0] = false;
       monitors[_pid].has_renewed_later[1] = false;
       ClearAttestations(_pid)
     }
  :: d_step { Attest(_pid, 0) }
  :: d_step { Attest(_pid, 1) }
  :: d_step {  // Vote.
       !monitors[_pid].is_restarted && monitors[_pid].grant_age >= SILENCE_TIMEOUT && HAS_NODE_QUORUM(_pid) ->
#ifndef NO_WITHHOLDING
       monitors[_pid].is_withholding = true;
#endif
       monitors[_pid].is_vote_valid = true
     }
  :: d_step {  // Rewrite the key, and see the write in the watch, after any earlier revocation.
       monitors[_pid].is_vote_valid = false;
#ifndef NO_VOTE_CONDITION
       monitors[_pid].is_in_transaction = false;
#endif
       monitors[_pid].is_withholding = false;
       monitors[_pid].is_restarted = false;
       monitors[_pid].knows_revocation = is_revoked
     }
  :: d_step {  // Accept a renewal whose monitors cannot vote before the earlier process's votes expire,
               // which is at the next tick, or a lease by the peers that lasts until then.
       monitors[_pid].is_restarted && (COUNT(grant_age < SILENCE_TIMEOUT) >= GRANT_QUORUM || outage_lease > 0) ->
       monitors[_pid].is_withholding = false
     }
  :: d_step {  // Restart, which loses the memory of votes.
       ClearAttestations(_pid);
       monitors[_pid].knows_revocation = false;
       monitors[_pid].is_restarted = true;
#ifdef NO_RESTART_WRITE
       monitors[_pid].is_withholding = false
#else
       monitors[_pid].is_withholding = true
#endif
     }
  od
}

inline RenewPeer(p) {
  for (index : 0 .. MONITOR_COUNT - 1) {
    monitors[index].has_renewed_later[p] =
        monitors[index].has_renewed_later[p] || monitors[index].grant_age >= RENEWAL_LEAD
  }
  index = 0
}

// One report and the node itself are a majority of the nodes.
inline ReportOutage(p) {
  ACCEPTS_REPORT(p) ->
#ifndef NO_ATTESTATION_PAUSE
  attestation_pause[p] = LEASE_DURATION;
#endif
  outage_lease = LEASE_DURATION
}

inline Decrement(value) { value = (value > 0 -> value - 1 : 0) }

active proctype Environment() {
  byte index;
  do
  :: d_step { RenewPeer(0) }
  :: d_step { RenewPeer(1) }
  :: d_step { ReportOutage(0) }
  :: d_step { ReportOutage(1) }
  :: d_step {  // Send a revocation.
       COUNT(is_vote_valid) >= VOTE_QUORUM ->
       for (index : 0 .. MONITOR_COUNT - 1) { monitors[index].is_in_transaction = monitors[index].is_vote_valid }
       index = 0
     }
  :: d_step { COUNT(is_in_transaction) >= VOTE_QUORUM -> is_revoked = true }
  :: d_step {  // Tick.
       for (index : 0 .. MONITOR_COUNT - 1) {
         monitors[index].grant_age = monitors[index].grant_age + (monitors[index].grant_age < LEASE_DURATION);
#ifndef NO_VOTE_EXPIRY
         monitors[index].is_vote_valid = monitors[index].is_vote_valid && !monitors[index].is_restarted
#endif
       }
       index = 0;
       Decrement(attestation_pause[0]);
       Decrement(attestation_pause[1]);
       Decrement(outage_lease)
     }
  :: assert(!(is_revoked && HAS_LEASE))
  od
}
