#pragma once

#include "base/io/task.h"
#include "call/controller/controller_context.h"
#include "call/state/call_changes.h"
#include "call/state/call_commands.h"

namespace ronde {

// Starts the live streams of one call with its admitted participants, offers those that have no
// writer to one node after the other, and releases those whose writer is gone.
class LiveStreamSupervisor {
 public:
  // The references must outlive this object.
  LiveStreamSupervisor(const ControllerContext& context, const CallId& call_id)
      : context_(context), call_id_(call_id) {}

  void ListDueCommands(const CallRecord& record, std::vector<CallCommand>& commands) const;
  // `changes` is null after a read.
  void HandleRecord(const CallRecord& record, const CallChanges* changes);
  // An edge has reported the session, so its client was not refused. Returns true if a command may be due.
  bool HandleConnectedSession(const CallRecord& record, const SessionRecord& session);
  // Call a few times per second.
  void OfferStreams(const CallRecord& record);
  // Whether the writer of a stream that has ended may still send. It would broadcast whoever enters now.
  bool HasOpenWriters() const { return !open_stream_ids_.empty(); }

 private:
  void CloseWriter(const LiveStreamRecord& stream);

  const ControllerContext& context_;
  const CallId& call_id_;
  // The call's sequence number when an admitted participant was last reported.
  uint64_t connection_sequence_ = 0;
  std::set<LiveStreamId> open_stream_ids_;
  TaskSet tasks_{context_.scheduler};
};

// Tells the writers of one call where its composite and its audio are.
class LiveStreamInputSender {
 public:
  // The references must outlive this object.
  LiveStreamInputSender(const ControllerContext& context, const CallId& call_id)
      : context_(context), call_id_(call_id) {}

  // Call for each new state, and a few times per second.
  void SendInputs(const CallState& state);

 private:
  const ControllerContext& context_;
  const CallId& call_id_;
  LiveStreamInputs inputs_;
  Timestamp send_time_;
};

// Returns the value of `CallState::stream_writers`.
std::optional<std::map<LiveStreamId, NodeIdentity>> ListStreamWriters(const CallRecord& record);

}  // namespace ronde
