// The lease of a remote edge against a removal (src/call/protocol/remote_lease.h).
// Property: once the removal is confirmed, the edge does not serve the call under the settings from before it.
//
// The call moves from controller 0 to controller 1 at any time. Controller 0 learns of that later or never, and
// may be revoked. Controller 1 may be unable to read the call for a while. Either commits the removal while it
// owns the call. Reports and responses are lost or delayed at will, and the edge may report to either controller.
// Clocks have one rate: the controllers' allowance for transit covers the difference. Times are remaining ticks.
//
// variant: LEASE_FROM_RESPONSE    The edge counts its lease from the response, and not from its report.
// variant: NO_LEASE_WAIT          A controller confirms without waiting for the leases that it has granted.
// variant: NO_COVERAGE            A successor does not ask its predecessor about running leases.
// variant: NO_REVOCATION_WAIT     A successor does not wait for the leases of a revoked predecessor.
// variant: GRANT_WITHOUT_LEASE    A controller grants a lease after it has lost its own.
// variant: GRANT_WITHOUT_RECORD   A controller that has not read the call grants a full lease.
// variant: EXTEND_ENDED_LEASE     The edge applies an extension to a lease that has ended.
// variant: LEASE_WITHOUT_SETTINGS The edge takes a lease, and ignores the settings of the response.

#define LEASE 3
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)
#define NONE 2

bool is_committed, is_confirmed;

// The controllers.
bool owns_call[2] = { 1, 0 };
bool has_record[2] = { 1, 0 };
bool knows_removal[2];
byte granted_ticks[2];   // Of the last lease.
byte outdated_ticks[2];  // Of the last lease that was granted before the removal was known.
bool is_revoked;         // Controller 0, whose own lease has ended before.
byte revocation_ticks;
bool is_covered;         // Controller 1 knows that no lease of controller 0 is running.

// The edge, and its one report.
byte lease_ticks;
bool has_applied_removal;
byte addressee = NONE;
byte report_ticks;  // Of the lease that the report asks for.
bool report_has_removal;
bool has_response, response_has_removal, response_is_full;

inline learn_removal(controller) {
  if
  :: !knows_removal[controller] ->
     knows_removal[controller] = true;
     outdated_ticks[controller] = granted_ticks[controller]
  :: else
  fi
}

inline end_report() {
  addressee = NONE;
  report_ticks = 0;
  report_has_removal = false;
  has_response = false;
  response_has_removal = false;
  response_is_full = false
}

inline send_report(controller) {
  addressee = controller;
  report_ticks = LEASE;
  report_has_removal = has_applied_removal
}

#ifdef GRANT_WITHOUT_LEASE
#define MAY_GRANT(controller) owns_call[controller]
#else
#define MAY_GRANT(controller) (owns_call[controller] && (controller == 1 || !is_revoked))
#endif

#ifdef NO_LEASE_WAIT
#define HAS_WAITED(controller) true
#else
#define HAS_WAITED(controller) (outdated_ticks[controller] == 0)
#endif

#ifdef NO_REVOCATION_WAIT
#define REVOCATION_WAIT 0
#else
#define REVOCATION_WAIT LEASE
#endif

active proctype Deployment() {
  do
  :: d_step {
       DECREMENT(lease_ticks); DECREMENT(report_ticks); DECREMENT(revocation_ticks);
       DECREMENT(granted_ticks[0]); DECREMENT(granted_ticks[1]);
       DECREMENT(outdated_ticks[0]); DECREMENT(outdated_ticks[1])
     }

  // The move.
  :: !owns_call[1] -> owns_call[1] = true
  :: d_step { owns_call[1] && owns_call[0] -> owns_call[0] = false }
  :: d_step { !is_revoked -> is_revoked = true; revocation_ticks = REVOCATION_WAIT }
  :: d_step {
       owns_call[1] && !has_record[1] ->
       has_record[1] = true;
       if
       :: is_committed -> learn_removal(1)
       :: else
       fi
     }
#ifdef NO_COVERAGE
  :: d_step { owns_call[1] && !is_revoked -> is_covered = true }
#else
  :: d_step { !is_revoked && !owns_call[0] && granted_ticks[0] == 0 -> is_covered = true }
#endif
  :: d_step { owns_call[1] && is_revoked && revocation_ticks == 0 -> is_covered = true }

  // The removal. The node of the request sends its notice to the controller of its own view, which is current.
  :: d_step { !is_committed && !is_revoked && !owns_call[1] -> is_committed = true; learn_removal(0) }
  :: d_step { !is_committed && has_record[1] -> is_committed = true; learn_removal(1) }
  :: d_step { is_committed && owns_call[1] -> learn_removal(1) }
  :: d_step { !owns_call[1] && !is_revoked && knows_removal[0] && HAS_WAITED(0) -> is_confirmed = true }
  :: d_step { is_covered && knows_removal[1] && HAS_WAITED(1) -> is_confirmed = true }
  // A RemoteSettingsUpdate.
  :: d_step { knows_removal[0] || knows_removal[1] -> has_applied_removal = true }

  // A report.
  :: d_step { addressee == NONE -> send_report(0) }
  :: d_step { addressee == NONE -> send_report(1) }
  :: d_step { addressee != NONE -> end_report() }
  :: d_step {
       addressee != NONE && !has_response && MAY_GRANT(addressee) ->
       if
       :: report_has_removal -> learn_removal(addressee); outdated_ticks[addressee] = 0
       :: else
       fi;
       granted_ticks[addressee] = LEASE;
       has_response = true;
       response_has_removal = knows_removal[addressee];
#ifdef GRANT_WITHOUT_RECORD
       response_is_full = true
#else
       response_is_full = has_record[addressee]
#endif
     }
  :: d_step {
       has_response ->
#ifndef LEASE_WITHOUT_SETTINGS
       has_applied_removal = has_applied_removal || response_has_removal;
#endif
#ifdef LEASE_FROM_RESPONSE
       report_ticks = LEASE;
#endif
       if
#ifdef EXTEND_ENDED_LEASE
       :: report_ticks > 0 -> lease_ticks = report_ticks
#else
       :: report_ticks > 0 && (response_is_full || lease_ticks > 0) -> lease_ticks = report_ticks
#endif
       :: else
       fi;
       end_report()
     }

  :: assert(!(is_confirmed && lease_ticks > 0 && !has_applied_removal))
  od
}
