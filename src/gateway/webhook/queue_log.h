#pragma once

#include "call/protocol/expiring_log.h"
#include "gateway/webhook/call_event_log.h"

namespace ronde {

// Keeps the queues that wait for the receiver on a node's disk, for a crash of all nodes with a copy.
//
// It omits a call's members: a node that returns cannot tell whether a successor has continued their stays.
// Its queue is harmless then, because the events keep their IDs.
class QueueLog {
 public:
  using Queues = std::map<CallId, std::vector<WebhookEvent>>;

  // The arguments must outlive this object.
  QueueLog(Scheduler& scheduler, Disk& disk);

  // Returns the queues of earlier incarnations once, as soon as they are read.
  std::optional<Queues> TakeLoadedQueues();
  // Appends the changes since the last call. `queues` has every call with pending events on this node.
  void WriteQueues(const std::map<CallId, std::span<const WebhookEvent>>& queues);

 private:
  // The queue keeps its events from `first_sequence` on that precede `events`, and gets those.
  struct Change {
    CallId call_id;
    uint64_t first_sequence = std::numeric_limits<uint64_t>::max();
    std::vector<WebhookEvent> events;

    RONDE_SERIALIZE(call_id, first_sequence, events)
  };
  struct WrittenQueue {
    uint64_t first_sequence = 0;
    WebhookEvent last_event;
  };

  void LoadChange(ByteView record);
  void WriteQueue(const CallId& call_id, std::span<const WebhookEvent> events);
  void AppendChange(const Change& change);

  Scheduler& scheduler_;
  std::optional<Queues> loaded_queues_ = Queues();
  std::map<CallId, WrittenQueue> written_queues_;
  ExpiringLog log_;
};

}  // namespace ronde
