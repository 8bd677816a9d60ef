// The commits of one call (src/call/state/call_store.h), and the delivery of its outbox.
// Properties:
//   1. The committed events pair up, and describe the stored state. A session has one `joined`, and another
//      only after its timeout.
//   2. A client is admitted only to a committed session, and not after a confirmed end.
//   3. After the confirmed leave of an admitted session, or a confirmed end, no such session is open.
//   4. After a controller has confirmed a leave, none of its earlier transactions is applied.
//   5. One start request creates at most one recording, and a confirmed stop or end has stopped it.
//   6. The receiver gets an outbox entry before it is deleted.
//
// One identity joins twice. Two controllers run throughout, and either may get any request at any time after it
// was sent, any number of times, or time a session out. A transaction without a response is applied at once,
// later or never. So no property depends on timing, except that a head remembers a closed session and a command
// ID for as long as their requests can be repeated. A batch commits like its commands in a row, so it has one.
//
// variant: NO_REVISION_CONDITION  A transaction does not compare the head's revision.
// variant: NO_READ_CONFIRMATION   A command that changes nothing is answered from the controller's copy.
// variant: NO_FENCE               After an unknown outcome, a controller does not rewrite the head.
// variant: NO_CLOSED_SESSIONS     A repeated join opens a session that was closed.
// variant: NO_COMMAND_IDS         A repeated start is not recognised.
// variant: RESUME_WITHOUT_RECORD  An edge's report opens a session that has no record.
// variant: ANSWER_BEFORE_COMMIT   A join is answered when its transaction is sent.
// variant: EVENTS_AFTER_RESPONSE  Events are written once the transaction's response has arrived.
// variant: DELETE_UNACKNOWLEDGED  An outbox entry is deleted after a delivery without a response.
// run-options: -w22

// The stored call. Its sessions are 1 and 2.
#define SESSION_MASK 3
#define TIMED_OUT 4
#define MEETING 8
#define ENDED 16
#define RECORDING 32
#define START_ID 64
#define CLOSED(session) (64 << (session))

#define GET_SESSION(call) ((call) & SESSION_MASK)
#define GET_OPEN_SESSION(call) (((call) & TIMED_OUT) -> 0 : GET_SESSION(call))

mtype = { join, leave, report, time_out, close_meeting, start, stop, end };
mtype = { idle, joining, admitted, refused, leaving, unadmitted_leaving, left, unadmitted_left };

short stored_call;
short copies[2];  // By controller.
// Whether the head still has the revision that a controller, or its unanswered transaction, has read.
bool is_copy_current[2];
bool is_delayed_current[2];
bool has_delayed[2];
short delayed_base[2];
short delayed_result[2];

mtype edge_state[3] = idle;  // By session.
bool was_admitted[3];
bool joined_after_end[3];
bool is_start_sent, is_start_confirmed, is_stop_confirmed, is_end_sent, is_end_confirmed;

// What a receiver of all committed events believes.
byte event_session;
bool has_event_meeting, has_event_recording, had_recording;
bool can_join_again[3] = true;

// Only the entry of the recording's start is followed, which bounds the search.
byte written_count, deleted_count, received_count;

inline CloseSession(call) {
  if
  :: GET_SESSION(call) -> call = (call | CLOSED(GET_SESSION(call))) & ~(SESSION_MASK | TIMED_OUT)
  :: else
  fi
}

#ifdef NO_CLOSED_SESSIONS
#define WAS_CLOSED(call, session) false
#else
#define WAS_CLOSED(call, session) ((call) & CLOSED(session))
#endif

#ifdef NO_COMMAND_IDS
#define IS_REPEATED_START(call) false
#else
#define IS_REPEATED_START(call) ((call) & START_ID)
#endif

#ifdef RESUME_WITHOUT_RECORD
#define CAN_RESUME(call, session) (GET_SESSION(call) == (session) || !GET_SESSION(call))
#else
#define CAN_RESUME(call, session) (GET_SESSION(call) == (session))
#endif

inline ApplyCommand(call, command, session) {
  if
  :: command == join && GET_SESSION(call) != session && !(call & ENDED) && !WAS_CLOSED(call, session) ->
    CloseSession(call);
    call = call | session | MEETING
  :: command == report && CAN_RESUME(call, session) -> call = (call | session | MEETING) & ~TIMED_OUT
  :: command == leave && GET_SESSION(call) == session -> CloseSession(call)
  :: command == time_out && GET_SESSION(call) -> call = call | TIMED_OUT
  :: command == close_meeting && !GET_OPEN_SESSION(call) -> call = call & ~MEETING
  :: command == start && !IS_REPEATED_START(call) -> call = call | RECORDING | START_ID
  :: command == stop -> call = call & ~RECORDING
  :: command == end ->
    CloseSession(call);
    call = (call | ENDED) & ~(MEETING | RECORDING)
  :: else
  fi
}

// The events of the change from `base` to `result`, in their order.
inline WriteEvents(base, result) {
  if
  :: GET_OPEN_SESSION(base) && GET_OPEN_SESSION(base) != GET_OPEN_SESSION(result) ->
    assert(event_session == GET_OPEN_SESSION(base));
    can_join_again[event_session] = GET_SESSION(result) == event_session;
    event_session = 0
  :: else
  fi;
  if
  :: (base ^ result) & MEETING ->
    assert(has_event_meeting == ((base & MEETING) != 0) && event_session == 0);
    has_event_meeting = !has_event_meeting
  :: else
  fi;
  if
  :: GET_OPEN_SESSION(result) && GET_OPEN_SESSION(base) != GET_OPEN_SESSION(result) ->
    assert(has_event_meeting && event_session == 0 && can_join_again[GET_OPEN_SESSION(result)]);
    event_session = GET_OPEN_SESSION(result);
    can_join_again[event_session] = false
  :: else
  fi;
  if
  :: (base ^ result) & RECORDING ->
    assert(has_event_recording == ((base & RECORDING) != 0) && (has_event_recording || !had_recording));
    has_event_recording = !has_event_recording;
    had_recording = true
  :: else
  fi;
  written_count = ((base ^ result) & RECORDING -> 1 : written_count)
}

inline DropDelayed(index) {
  has_delayed[index] = false;
  is_delayed_current[index] = false;
  delayed_base[index] = 0;
  delayed_result[index] = 0
}

inline WriteCall(result) {
  stored_call = result;
  is_copy_current[0] = false;
  is_copy_current[1] = false;
  is_delayed_current[0] = false;
  is_delayed_current[1] = false;
#ifndef NO_REVISION_CONDITION
  // Outdated contents have no effect, and would multiply the states.
  copies[0] = 0;
  copies[1] = 0;
  DropDelayed(0);
  DropDelayed(1)
#endif
}

#ifdef NO_REVISION_CONDITION
#define CONDITION_HOLDS(is_current) true
#else
#define CONDITION_HOLDS(is_current) (is_current)
#endif

inline AnswerRequest(result, command, session) {
  if
  :: command == join && edge_state[session] == joining ->
    was_admitted[session] = GET_SESSION(result) == session;
    assert(!was_admitted[session] || (GET_SESSION(stored_call) == session && !joined_after_end[session]));
    edge_state[session] = (was_admitted[session] -> admitted : refused)
  :: command == leave ->
    assert(!is_delayed_current[_pid]);
    edge_state[session] = (was_admitted[session] -> left : unadmitted_left)
  :: command == start -> is_start_confirmed = true
  :: command == stop -> is_stop_confirmed = true
  :: command == end -> is_end_confirmed = true
  :: else
  fi
}

// Each step is one transaction. It is atomic, because only its outcome depends on when it is applied.
active [2] proctype Controller() {
  short result;
  bool needs_read = true;
  bool needs_fence;
  mtype command;
  byte session;
  do
  :: atomic {
      needs_read ->
      copies[_pid] = stored_call;
      is_copy_current[_pid] = true;
      needs_read = false
    }
  :: atomic {
      !needs_read ->
      select(session : 1 .. 2);
      if
      :: edge_state[session] != idle -> command = join
      :: was_admitted[session] -> command = report
      :: edge_state[session] == leaving || edge_state[session] == unadmitted_leaving -> command = leave
      :: command = time_out
      :: command = close_meeting
      :: is_start_sent -> command = start
      :: is_start_confirmed -> command = stop
      :: is_end_sent -> command = end
      fi;
      result = copies[_pid];
      ApplyCommand(result, command, session);
#ifdef ANSWER_BEFORE_COMMIT
      if
      :: command == join -> AnswerRequest(result, command, session)
      :: else
      fi;
#endif
      if
#ifdef NO_READ_CONFIRMATION
      :: result == copies[_pid] && !needs_fence -> AnswerRequest(result, command, session)
#endif
      :: CONDITION_HOLDS(is_copy_current[_pid]) ->
        if
        :: result != copies[_pid] || needs_fence ->
          WriteEvents(copies[_pid], result);
          WriteCall(result);
          is_copy_current[_pid] = true
        :: else
        fi;
        copies[_pid] = result;
        needs_fence = false;
        AnswerRequest(result, command, session)
      :: !CONDITION_HOLDS(is_copy_current[_pid]) ->
        needs_read = true;
        copies[_pid] = 0
      :: (result != copies[_pid] || needs_fence) && is_copy_current[_pid] ->
        // The response does not arrive. This replaces an earlier such transaction, which is then lost.
        has_delayed[_pid] = true;
        is_delayed_current[_pid] = true;
        delayed_base[_pid] = copies[_pid];
        delayed_result[_pid] = result;
        needs_read = true;
        copies[_pid] = 0;
        is_copy_current[_pid] = false;
#ifndef NO_FENCE
        needs_fence = true
#endif
      fi;
      result = 0;
      command = 0;
      session = 0
    }
  od
}

inline ResolveDelayed(index) {
  if
  :: CONDITION_HOLDS(is_delayed_current[index]) ->
#ifndef EVENTS_AFTER_RESPONSE
    WriteEvents(delayed_base[index], delayed_result[index]);
#endif
    WriteCall(delayed_result[index])
  :: else
  fi;
  DropDelayed(index)
}

inline RunEdge(session) {
  if
  :: edge_state[session] == idle ->
    edge_state[session] = joining;
    joined_after_end[session] = is_end_confirmed
  :: edge_state[session] == joining -> edge_state[session] = unadmitted_leaving
  :: edge_state[session] == admitted -> edge_state[session] = leaving
  fi
}

#define HAS_LEFT_OPEN(session) (edge_state[session] == left && GET_SESSION(stored_call) == (session))

active proctype Environment() {
  do
  :: d_step { has_delayed[0] -> ResolveDelayed(0) }
  :: d_step { has_delayed[1] -> ResolveDelayed(1) }
  // A run has two sessions, or a recording and at most one session. That bounds the search.
  :: atomic { RunEdge(1) }
  :: atomic { edge_state[1] != idle && !is_start_sent -> RunEdge(2) }
  :: d_step { edge_state[2] == idle -> is_start_sent = true }
  :: d_step { is_start_confirmed || !is_start_sent -> is_end_sent = true }
  :: d_step {
      assert(event_session == GET_OPEN_SESSION(stored_call));
      assert(has_event_meeting == ((stored_call & MEETING) != 0));
      assert(has_event_recording == ((stored_call & RECORDING) != 0));
      assert(!HAS_LEFT_OPEN(1) && !HAS_LEFT_OPEN(2));
      assert(!is_end_confirmed || !(stored_call & (SESSION_MASK | MEETING)));
      assert(!is_stop_confirmed || !(stored_call & RECORDING));
      assert(deleted_count <= received_count)
    }
  // Any node may deliver the oldest entry, and only its acknowledgement deletes it.
  :: d_step {
      deleted_count < written_count ->
      assert(deleted_count <= received_count);
      received_count = deleted_count + 1
    }
#ifdef DELETE_UNACKNOWLEDGED
  :: d_step { deleted_count < written_count -> deleted_count++ }
#else
  :: d_step { deleted_count < received_count -> deleted_count++ }
#endif
  od
}
