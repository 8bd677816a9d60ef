#include "call/edge/data_sequence.h"

namespace ronde {
namespace {

// A later message of the previous controller arrives only through the log of another edge.
constexpr TimeDelta kFlushTimeout = 1s;
// Exceeds the entries of a full DataLog.
constexpr size_t kMaxWaitingCount = 4000;

}  // namespace

DataSequence::DataSequence(const EdgeContext& context, CallId call_id, NodeIdentity controller,
                           std::function<void(const DataLog::Entry&)> on_message)
    : context_(context),
      call_id_(std::move(call_id)),
      on_message_(std::move(on_message)),
      sender_(controller) {}

void DataSequence::AddMessage(NodeIdentity sender, const DataLog::Entry& entry, NodeIdentity controller) {
  if (sender == sender_) return PassMessage(entry);
  if (sender != controller || waiting_messages_.size() == kMaxWaitingCount)
    return context_.counters.Increment("edge_dropped_data_messages");
  waiting_messages_.emplace_back(sender, entry);
  if (waiting_messages_.size() == 1) PassWaitingMessages();
}

void DataSequence::PassWaitingMessages() {
  for (; !waiting_messages_.empty(); waiting_messages_.pop_front()) {
    const auto& [sender, entry] = waiting_messages_.front();
    if (sender != sender_ && context_.membership.IsLive(sender_)) {
      return context_.messenger.Call(sender_.id, DataFlushRequest{call_id_}, kFlushTimeout,
                                     guard_.Bind([this](const Status&) {
                                       sender_ = waiting_messages_.front().first;
                                       PassWaitingMessages();
                                     }));
    }
    sender_ = sender;
    PassMessage(entry);
  }
}

void DataSequence::PassMessage(const DataLog::Entry& entry) {
  const DataMessage& message = entry.message;
  if (message.server_message_id) {
    if (server_message_ids_.Contains(*message.server_message_id)) return;
    server_message_ids_.AddId(*message.server_message_id);
  }
  on_message_(entry);
}

}  // namespace ronde
