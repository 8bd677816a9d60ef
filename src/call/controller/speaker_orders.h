#pragma once

#include <map>

#include "call/controller/controller_context.h"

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
// of a call's nodes fail.
class SpeakerOrders {
 public:
  // `context` must outlive this object.
  explicit SpeakerOrders(const ControllerContext& context);

  // Sends `copy` to the two successors of this node as the call's controller.
  static void SendCopy(const ControllerContext& context, const SpeakerOrderCopy& copy);
  // Returns nothing for an unknown call.
  std::vector<ParticipantId> TakeOrder(const CallId& call_id);

 private:
  struct Entry {
    std::vector<ParticipantId> participant_ids;
    Timestamp expiry_time;
  };

  void StoreCopy(SpeakerOrderCopy copy);

  const ControllerContext& context_;
  std::map<CallId, Entry> entries_;
  Timestamp next_pruning_time_;
  Registration copy_handler_;
};

}  // namespace ronde
