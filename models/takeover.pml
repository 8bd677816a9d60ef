// The takeover of a lost cell (docs/develop/cell-takeover.md).
// Properties: two cells never serve the call at once, and a cell that serves it has every confirmed removal.
//
// The call begins in the cell A, whose partner is B. A third cell claims it whenever the directory lets it. Every
// step is one transaction or message, and any time can pass between two, so a crash or a partition is a step that
// does not happen. A's node learns of the table late. A lease ends at any time, and the timeout of the fence is a
// guard: the leases from the lease key's observed revision have ended. One monitor of B stands for the one that
// a majority of votes and a majority of consents share. Its restart acts like a consent.
//
// variant: NO_LEASE_WAIT       The partner fences without waiting for the leases.
// variant: BLIND_FENCE         The fence does not compare the lease key.
// variant: GRANT_AFTER_FENCE   A grant does not compare the verdict.
// variant: COPY_AFTER_FENCE    A copy does not compare the verdict.
// variant: FENCE_AFTER_RELEASE The fence overwrites the partner's own release.
// variant: BLIND_LOSS          The partner declares the loss although the directory has ended the term.
// variant: RELEASE_BY_TIMEOUT  A node stops obeying the lease without the directory's answer.
// variant: NO_COPY_WAIT        A removal is confirmed before it is copied.
// variant: NO_TERM_PROBE       The cell is protected before its node knows of the term.
// variant: NO_RECOPY           The cell is protected before the call is copied in the term.
// variant: EARLY_MOVE          The calls count as moved while a copy remains.
// variant: NO_DISCARD          The cell returns with its head.
// variant: NO_REVOCATION       A node from before the loss serves the cell after its return.
// variant: NO_VOTE_WAIT        A monitor consents to a fence while a lease rests on its vote.
// variant: VOTE_AFTER_CONSENT  A monitor still votes after its consent.
// variant: STALE_VOTE_WRITE    A write of the vote key from before the consent enables votes.
// variant: VOTE_AFTER_FENCE    The write of the vote key does not compare the verdict.
// variant: BLIND_VOTE_FENCE    The fence does not compare the vote key.
// variant: NO_LOSS_COUNT       A claim does not tell a cell that has returned from the lost one.

#define MAX_TERM 2
#define MAX_LEASE_REVISION 2
#define MAX_REMOVAL_COUNT 2

#define COPYING 0
#define PROTECTED 1
#define LOST 2
#define MOVED 3
#define NONE 4

#define FENCED 1
#define RELEASED 2

#define A 0
#define B 1
#define C 2

// The directory.
byte state = NONE, term, loss_count;
byte claim_cell = A, claim_loss_count;

// Each cell's head, and the number of removals that it has.
bool has_head[3] = {true, false, false};
byte removal_count[3];
byte confirmed_count;

// B's etcd.
byte verdict[MAX_TERM + 1];
byte lease_revision;
byte copy_term, copy_count;
// Whether the vote key has changed since the partner's node has read it.
bool has_vote_key_changed;

// B's monitor: the term in which it may vote, and that of a write of the vote key whose response is under way.
byte vote_term, written_vote_term;

// A's node.
byte known_state = NONE, known_term, known_loss_count, released_term;
bool has_lease, has_votes;
byte granted_revision;

#define IS_PAIRED (known_state <= PROTECTED && known_term > released_term)
#define IS_HELD (known_state != LOST && known_state != MOVED && (!IS_PAIRED || has_lease || has_votes))
#define SERVES_A (has_head[A] && IS_HELD)

inline CheckProperties() {
  assert(SERVES_A + has_head[B] + has_head[C] <= 1);
  assert(!SERVES_A || removal_count[A] >= confirmed_count);
  assert(!has_head[B] || removal_count[B] >= confirmed_count);
  assert(!has_head[C] || confirmed_count == 0)
}

inline WriteCopy(count) {
  if
#ifdef COPY_AFTER_FENCE
  :: IS_PAIRED
#else
  :: IS_PAIRED && verdict[known_term] == 0
#endif
  fi;
  if
  :: copy_term != known_term || copy_count < count -> copy_term = known_term; copy_count = count
  :: else
  fi
}

active proctype Monitor() {
  do
  :: d_step { CheckProperties() }
  od
}

active proctype NodeLease() {
  do
  :: d_step {
       known_term != term || known_state != state ->
       // A new term comes with one lease, which begins before the node confirms that term.
       if
       :: known_term != term -> has_lease = true; has_votes = false; granted_revision = lease_revision
       :: else
       fi;
       known_state = state;
       known_term = term;
       known_loss_count = loss_count
     }
  :: d_step {
#ifdef GRANT_AFTER_FENCE
       IS_PAIRED && lease_revision < MAX_LEASE_REVISION ->
#else
       IS_PAIRED && lease_revision < MAX_LEASE_REVISION && verdict[known_term] == 0 ->
#endif
       lease_revision++;
       has_lease = true;
       granted_revision = lease_revision
     }
  :: d_step { has_lease -> has_lease = false; granted_revision = 0 }
  :: d_step { IS_PAIRED && vote_term == known_term -> has_votes = true }
  :: d_step { has_votes -> has_votes = false }
  :: d_step { IS_PAIRED && verdict[known_term] == RELEASED -> released_term = known_term }
  :: d_step {
#ifdef RELEASE_BY_TIMEOUT
       IS_PAIRED ->
#else
       IS_PAIRED && term == known_term && state <= PROTECTED -> state = NONE;
#endif
       released_term = known_term
     }
  od
}

active proctype LeaseVoter() {
  do
  :: d_step {
#ifdef VOTE_AFTER_FENCE
       term > vote_term ->
#else
       term > vote_term && verdict[term] == 0 ->
#endif
       has_vote_key_changed = true;
       written_vote_term = term
     }
  :: d_step { written_vote_term != 0 -> vote_term = written_vote_term; written_vote_term = 0 }
  od
}

active proctype Controller() {
  byte count, own_loss_count;
  do
  :: d_step {
       SERVES_A && removal_count[A] < MAX_REMOVAL_COUNT ->
       removal_count[A]++;
       count = removal_count[A];
       own_loss_count = known_loss_count
     };
     if
     :: atomic { WriteCopy(count) }
#ifdef NO_REVOCATION
     :: !IS_PAIRED && IS_HELD
#else
     :: !IS_PAIRED && IS_HELD && own_loss_count == known_loss_count
#endif
#ifdef NO_COPY_WAIT
     :: true
#endif
     :: true -> count = 0
     fi;
     // A takeover can come between the copy and the response.
     d_step { confirmed_count = (count > confirmed_count -> count : confirmed_count); count = 0; own_loss_count = 0 }
  // After its return, the cell claims the call like any other.
  :: d_step {
       !has_head[A] && state == NONE && IS_HELD && claim_cell == A ->
       claim_loss_count = loss_count;
       has_head[A] = true
     }
  od
}

active proctype ProtectedCell() {
  byte own_term, count;
  do
  :: d_step {
#ifdef NO_TERM_PROBE
       state == COPYING -> own_term = term
#else
       state == COPYING && known_term == term && IS_PAIRED -> own_term = term
#endif
     };
     count = removal_count[A];
     d_step {
       if
#ifndef NO_RECOPY
       :: verdict[own_term] == 0 && copy_term <= own_term && has_head[A] ->
          if
          :: copy_term != own_term || copy_count < count -> copy_term = own_term; copy_count = count
          :: else
          fi
       :: !has_head[A]
       :: else -> own_term = 0
#else
       :: true
#endif
       fi;
       count = 0
     };
     d_step {
       if
       :: state == COPYING && term == own_term -> state = PROTECTED
       :: else
       fi;
       own_term = 0
     }
  :: d_step {
       state == MOVED ->
#ifndef NO_DISCARD
       has_head[A] = false;
       removal_count[A] = 0;
#endif
       state = NONE;
       loss_count++
     }
  od
}

active proctype PartnerCell() {
  byte own_term, seen_revision;
  do
  :: d_step { state == NONE && term < MAX_TERM && loss_count == 0 -> term++; state = COPYING }
  :: d_step { state <= PROTECTED && verdict[term] == 0 -> verdict[term] = RELEASED }
  :: d_step { state == PROTECTED -> own_term = term; seen_revision = lease_revision; has_vote_key_changed = false };
#ifndef NO_LEASE_WAIT
     !has_lease || granted_revision > seen_revision || known_term != own_term;
#endif
     // The consent.
     d_step {
#ifndef NO_VOTE_WAIT
       !has_votes;
#endif
#ifndef VOTE_AFTER_CONSENT
       vote_term = 0;
#endif
#ifndef STALE_VOTE_WRITE
       written_vote_term = 0
#endif
     };
     d_step {
       if
#if defined(BLIND_FENCE)
       :: verdict[own_term] == 0 && !has_vote_key_changed -> verdict[own_term] = FENCED
#elif defined(FENCE_AFTER_RELEASE)
       :: lease_revision == seen_revision && !has_vote_key_changed -> verdict[own_term] = FENCED
#elif defined(BLIND_VOTE_FENCE)
       :: verdict[own_term] == 0 && lease_revision == seen_revision -> verdict[own_term] = FENCED
#else
       :: verdict[own_term] == 0 && lease_revision == seen_revision && !has_vote_key_changed ->
          verdict[own_term] = FENCED
#endif
       :: else
       fi;
       seen_revision = 0
     };
     d_step {
       if
#ifdef BLIND_LOSS
       :: verdict[own_term] == FENCED && term == own_term && loss_count == 0 && state != MOVED -> state = LOST
#else
       :: verdict[own_term] == FENCED && term == own_term && state == PROTECTED -> state = LOST
#endif
       :: else
       fi;
       own_term = 0
     }
#ifdef EARLY_MOVE
  :: d_step { state == LOST -> state = MOVED }
#else
  :: d_step { state == LOST && copy_term != term -> state = MOVED }
#endif
  od
}

// Its table says that A is lost, and may be outdated by the time of its claim.
active proctype PartnerController() {
  byte own_term;
  d_step { state == LOST -> own_term = term };
  d_step {
#ifdef NO_LOSS_COUNT
    claim_cell == A ->
#else
    claim_cell == A && claim_loss_count == 0 ->
#endif
    claim_cell = B
  };
  d_step {
    removal_count[B] = (copy_term == own_term -> copy_count : 0);
    copy_term = 0;
    has_head[B] = true
  }
}

active proctype OtherController() {
  d_step {
    claim_cell == A && (state == MOVED || claim_loss_count < loss_count) ->
    claim_cell = C;
    has_head[C] = true
  }
}

// The call expires in A if it has no removal: first its copy, and then its head.
active proctype Expiry() {
  d_step {
    SERVES_A && removal_count[A] == 0 && (!IS_PAIRED || verdict[known_term] == 0) ->
    copy_term = 0;
    has_head[A] = false
  }
}
