// The home of a call (docs/develop/cells.md).
// Property: two cells never have the call's head at the same time.
//
// Each cell has a controller that claims the call, and a sweeper. Every step is one etcd transaction, and any
// time can pass between two, so a step also stands for a delayed transaction of a failed node. Cell 0 has a
// second controller. The head is deleted at any time. The call's ID either names a region or does not.
//
// variant: NO_REWRITE        A controller uses a claim that names its cell without writing it again.
// variant: NO_SWEEP_KEY      The creation of the head does not compare the sweep key.
// variant: READ_BEFORE_SWEEP The sweeper reads the head before it writes the sweep key.
// variant: BLIND_RELEASE     The sweeper deletes the claim whatever its revision.
// variant: NO_INTENT         The creation of a regional call's head does not compare the intent.
// variant: LATE_ABORT        A probe reads the head before it deletes the intent.

#define CELL_COUNT 2
#define NO_CELL 255
#define MAX_REVISION 3
#define MAX_INTENT_COUNT 2

bool is_regional;
byte claim_cell = NO_CELL;
byte claim_revision;  // Zero while the claim is absent.
byte directory_revision;

bool has_head[CELL_COUNT];
byte sweep_revision[CELL_COUNT];
byte intent_revision[CELL_COUNT];  // Zero while the intent is absent.
byte intent_count[CELL_COUNT];

inline CreateHead() {
  has_head[cell] = true;
  assert(!has_head[1 - cell])
}

inline WriteClaim() {
  directory_revision++;
  claim_revision = directory_revision;
  claim_cell = cell
}

proctype Controller(byte cell) {
  byte seen_sweep, seen_claim, own_intent;
  bool may_create;
  do
  :: atomic { !is_regional && !has_head[cell] -> seen_sweep = sweep_revision[cell] };
     d_step {
       if
       :: claim_revision == 0 && directory_revision < MAX_REVISION -> WriteClaim(); may_create = true
       :: claim_cell == cell -> seen_claim = claim_revision
       :: else
       fi
     };
     d_step {
       if
#ifdef NO_REWRITE
       :: seen_claim != 0 -> may_create = true
#else
       :: seen_claim != 0 && seen_claim == claim_revision && directory_revision < MAX_REVISION ->
          WriteClaim();
          may_create = true
#endif
       :: else
       fi;
       seen_claim = 0
     };
     d_step {
       if
#ifdef NO_SWEEP_KEY
       :: may_create -> CreateHead()
#else
       :: may_create && seen_sweep == sweep_revision[cell] -> CreateHead()
#endif
       :: else
       fi;
       may_create = false;
       seen_sweep = 0
     }
  :: atomic {
       is_regional && !has_head[cell] && intent_count[cell] < MAX_INTENT_COUNT ->
       intent_count[cell]++;
       own_intent = intent_count[cell];
       intent_revision[cell] = own_intent
     };
#ifdef LATE_ABORT
     may_create = !has_head[1 - cell];
     intent_revision[1 - cell] = 0;
#else
     d_step { intent_revision[1 - cell] = 0; may_create = !has_head[1 - cell] };
#endif
     d_step {
       if
#ifdef NO_INTENT
       :: may_create -> CreateHead()
#else
       :: may_create && intent_revision[cell] == own_intent -> CreateHead(); intent_revision[cell] = 0
#endif
       :: else
       fi;
       may_create = false;
       own_intent = 0
     }
  :: atomic { has_head[cell] -> has_head[cell] = false }
  od
}

proctype Sweeper(byte cell) {
  byte seen_claim;
  bool is_unused;
  do
  :: atomic { claim_cell == cell && sweep_revision[cell] < 2 -> seen_claim = claim_revision };
#ifdef READ_BEFORE_SWEEP
     is_unused = !has_head[cell];
     sweep_revision[cell]++;
#else
     sweep_revision[cell]++;
     is_unused = !has_head[cell];
#endif
     d_step {
       if
#ifdef BLIND_RELEASE
       :: is_unused -> claim_cell = NO_CELL; claim_revision = 0
#else
       :: is_unused && claim_revision == seen_claim -> claim_cell = NO_CELL; claim_revision = 0
#endif
       :: else
       fi;
       is_unused = false;
       seen_claim = 0
     }
  od
}

init {
  atomic {
    if
    :: is_regional = true
    :: is_regional = false
    fi;
    run Controller(0);
    run Controller(0);
    run Controller(1);
    run Sweeper(0);
    run Sweeper(1)
  }
}
