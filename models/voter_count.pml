// The committed voter count (docs/develop/membership.md).
// Property: the size that a restarted monitor assumes is at most the size that any registered node uses for a
// lease without the monitors. outage_lease.pml shows that a vote is then safe.
//
// `view_size` stands for the nodes' views, which change at any time. Each node reads the record late, and its
// acknowledgements are late too. A monitor's write can be applied at any time after it was sent. The second node
// can register at any time.
//
// variant: VIEW_SIZE_ONLY     A node uses the size of its view, also below the committed count.
// variant: NO_ACKNOWLEDGEMENT A monitor confirms a count that a node may not have seen.
// variant: ONE_STEP           A monitor confirms a count in the write that raises it.
// variant: NO_CONDITION       A write does not compare the record's revision.

#define NODE_COUNT 2
#define MAX_SEQUENCE 5
#define MIN(a, b) ((a) < (b) -> (a) : (b))

typedef Record {
  byte required;
  byte confirmed;
  byte sequence
}

Record stored;
byte view_size = 3;
bool is_registered[NODE_COUNT];
byte seen_required[NODE_COUNT];
byte seen_sequence[NODE_COUNT];
byte acknowledged_sequence[NODE_COUNT];  // At the monitors. Zero for a node that has not been heard.

#define HAS_ACKNOWLEDGED(n) (!is_registered[n] || acknowledged_sequence[n] == stored.sequence)

active [NODE_COUNT] proctype Node() {
  stored.sequence > 0;
  do
  :: d_step {  // The registration, or a later event of the watch.
       is_registered[_pid] = true;
       seen_required[_pid] = stored.required;
       seen_sequence[_pid] = stored.sequence
     }
  :: d_step { acknowledged_sequence[_pid] = seen_sequence[_pid] }
  :: d_step {
       is_registered[_pid] ->
#ifdef VIEW_SIZE_ONLY
       assert(view_size >= stored.confirmed)
#else
       assert(view_size >= stored.confirmed || seen_required[_pid] >= stored.confirmed)
#endif
     }
  od
}

active [2] proctype Monitor() {
  Record next;
  stored.sequence > 0;
  do
  :: d_step {
#ifdef NO_ACKNOWLEDGEMENT
       stored.sequence < MAX_SEQUENCE ->
#else
       stored.sequence < MAX_SEQUENCE && HAS_ACKNOWLEDGED(0) && HAS_ACKNOWLEDGED(1) ->
#endif
       next.required = view_size;
#ifdef ONE_STEP
       next.confirmed = view_size;
#else
       next.confirmed = MIN(stored.required, view_size);
#endif
       next.sequence = stored.sequence + 1
     }
  :: d_step {
#ifdef NO_CONDITION
       next.sequence > 0 ->
#else
       next.sequence == stored.sequence + 1 ->
#endif
       stored.required = next.required;
       stored.confirmed = next.confirmed;
       stored.sequence = next.sequence;
       next.required = 0;
       next.confirmed = 0;
       next.sequence = 0
     }
  od
}

active proctype Environment() {
  d_step {
    stored.required = view_size;
    stored.confirmed = view_size;
    stored.sequence = 1
  }
  do
  :: view_size = 3
  :: view_size = 5
  od
}
