// Ownership of one rendition, and fencing at one receiver (docs/develop/membership.md).
// Properties:
//   1. A key is taken over only after its owner released it or was revoked.
//   2. The epochs that a receiver accepts never decrease, and follow the order of acquisition.
//   3. The timestamps that a receiver accepts increase strictly, with no filter at the receiver.
//
// There are no leases: a revoked owner writes for as long as it likes, and its frames arrive at any later
// time. So none of the properties depends on timing. The store can be restored once from an empty backup.
//
// variant: NO_COMPARE_AND_SWAP   The write does not compare the key's revision.
// variant: NO_REVOKED_CONDITION  The write does not require that the previous owner is revoked.
// variant: NO_EPOCH_CHECK        A receiver accepts any epoch.
// variant: NO_FENCE_ON_REPORT    A receiver reports its timestamp without raising its epoch.
// variant: NO_STEP_ABOVE         A successor ignores the reported timestamps.
// variant: NO_RESTORE_REVOCATION A node that registered before a restore can still write the key.
// variant: NO_GENERATION         An epoch is the revision alone.

#define WRITER_COUNT 3
#define MAX_FRAME_COUNT 2
#define NO_OWNER 255
#define REVISIONS_PER_GENERATION 8

// The metadata store.
byte generation;
byte store_revision;
byte key_revision;
byte key_owner = NO_OWNER;
bool is_revoked[WRITER_COUNT];

typedef ReceiverState {
  byte epoch;
  byte timestamp;
  byte acquisition_index;  // Of the last accepted frame's writer. Only assertions read it.
}

ReceiverState receiver;
byte acquisition_count;

#ifdef NO_COMPARE_AND_SWAP
#define IS_KEY_UNCHANGED true
#else
#define IS_KEY_UNCHANGED (key_revision == expected_revision)
#endif

#ifdef NO_REVOKED_CONDITION
#define IS_PREVIOUS_OWNER_GONE true
#else
#define IS_PREVIOUS_OWNER_GONE (previous_owner == NO_OWNER || is_revoked[previous_owner])
#endif

#ifdef NO_RESTORE_REVOCATION
#define IS_REGISTERED (!is_revoked[_pid])
#else
#define IS_REGISTERED (!is_revoked[_pid] && own_generation == generation)
#endif

#ifdef NO_EPOCH_CHECK
#define IS_CURRENT true
#else
#define IS_CURRENT (epoch >= receiver.epoch)
#endif

// Raises the receiver's epoch and learns its timestamp. The writer sends it nothing before this.
inline Attach() {
  !is_attached && IS_CURRENT ->
  is_attached = true;
#ifndef NO_FENCE_ON_REPORT
  receiver.epoch = epoch;
#endif
#ifndef NO_STEP_ABOVE
  timestamp = (receiver.timestamp > timestamp -> receiver.timestamp : timestamp)
#endif
}

// A frame that is not delivered before the writer's next one is lost. Each link keeps its order.
inline Deliver() {
  pending_timestamp > 0 && IS_CURRENT ->
  assert(acquisition_index >= receiver.acquisition_index);
  assert(pending_timestamp > receiver.timestamp);
  receiver.epoch = epoch;
  receiver.timestamp = pending_timestamp;
  receiver.acquisition_index = acquisition_index;
  pending_timestamp = 0
}

active [WRITER_COUNT] proctype Writer() {
  byte own_generation, expected_revision, previous_owner;
  byte epoch, acquisition_index, timestamp, frame_count;
  byte pending_timestamp;
  bool is_attached;

  d_step {  // Register, and read the key.
    own_generation = generation;
    expected_revision = key_revision;
    previous_owner = key_owner
  }
  d_step {
    IS_REGISTERED && IS_KEY_UNCHANGED && IS_PREVIOUS_OWNER_GONE ->
    assert(key_owner == NO_OWNER || is_revoked[key_owner]);
    store_revision++;
    key_revision = store_revision;
    key_owner = _pid;
#ifdef NO_GENERATION
    epoch = key_revision;
#else
    epoch = own_generation * REVISIONS_PER_GENERATION + key_revision;
#endif
    acquisition_count++;
    acquisition_index = acquisition_count;
    expected_revision = 0;
    previous_owner = 0
  }
  do
  :: d_step { Attach() }
  :: d_step {  // Write a frame.
       frame_count < MAX_FRAME_COUNT ->
       frame_count++;
       timestamp++;
       pending_timestamp = (is_attached -> timestamp : 0)
     }
  :: d_step { Deliver() }
  :: d_step {  // Release the key, as a stop or a handover does. Frames may still be in flight.
       key_owner == _pid ->
       frame_count = MAX_FRAME_COUNT;
       key_owner = NO_OWNER;
       key_revision = 0
     }
  :: d_step { key_owner == _pid -> is_revoked[_pid] = true }
  od
}

active proctype Restore() {
  d_step {
    generation = 1;
    store_revision = 0;
    key_revision = 0;
    key_owner = NO_OWNER
  }
}
