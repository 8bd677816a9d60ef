#pragma once

#include <map>

#include "call/controller/controller_context.h"
#include "call/protocol/expiring_log.h"

namespace ronde {

struct SpeakerOrderCopy {
  static constexpr MessageType kType{"call.speaker_order", Lane::kBulk};
  // The controller repeats an unchanged order for nodes that have become its successors.
  static constexpr TimeDelta kRefreshInterval = 10s;

  CallId call_id;
  std::vector<ParticipantId> participant_ids;  // The most recent speaker first.

  RONDE_SERIALIZE(call_id, participant_ids)
};

// The speaker orders of the calls whose controller this node may succeed. No edge hands the order over if all
// of a call's nodes fail. A log on disk keeps the orders across a restart.
class SpeakerOrders {
 public:
  // `context` must outlive this object.
  explicit SpeakerOrders(const ControllerContext& context);

  // Sends `copy` to the two successors of this node as the call's controller, and writes it to the log.
  void SendCopy(const SpeakerOrderCopy& copy);
  // Returns nothing for an unknown call.
  std::vector<ParticipantId> TakeOrder(const CallId& call_id);

 private:
  struct Entry {
    SpeakerOrderCopy copy;
    WallTime expiry_time;

    RONDE_SERIALIZE(copy, expiry_time)
  };

  Entry LogCopy(const SpeakerOrderCopy& copy);
  void InsertEntry(const Entry& entry);

  const ControllerContext& context_;
  std::map<CallId, Entry> entries_;
  WallTime next_pruning_time_;
  Registration copy_handler_;
  std::optional<ExpiringLog> log_;
};

}  // namespace ronde
