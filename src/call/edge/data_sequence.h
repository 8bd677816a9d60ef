#pragma once

#include <deque>

#include "call/edge/edge_context.h"
#include "call/protocol/data_log.h"
#include "call/protocol/recent_message_ids.h"

namespace ronde {

// Passes a call's data messages on so that all of one controller precede all of its successor. The
// successor's messages wait until the predecessor, which may still be retransmitting, has answered a request
// on the same channel. Repetitions of the server API's recent messages are dropped.
class DataSequence {
 public:
  // `context` must outlive this object.
  DataSequence(const EdgeContext& context, CallId call_id, NodeIdentity controller,
               std::function<void(const DataLog::Entry&)> on_message);

  // `controller` is the one to which this edge reports.
  void AddMessage(NodeIdentity sender, const DataLog::Entry& entry, NodeIdentity controller);

 private:
  void PassWaitingMessages();
  void PassMessage(const DataLog::Entry& entry);

  const EdgeContext& context_;
  const CallId call_id_;
  const std::function<void(const DataLog::Entry&)> on_message_;
  NodeIdentity sender_;
  // Not empty while `sender_` is being flushed.
  std::deque<std::pair<NodeIdentity, DataLog::Entry>> waiting_messages_;
  RecentMessageIds server_message_ids_;
  CallbackGuard guard_;
};

}  // namespace ronde
