#include "call/controller/speaker_orders.h"

#include "call/controller/meeting_tracker.h"
#include "call/controller/settings_cache.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {

SpeakerOrders::SpeakerOrders(const ControllerContext& context)
    : context_(context),
      copy_handler_(context.messenger.RegisterHandler<SpeakerOrderCopy>(
          [this](const MessageSender&, SpeakerOrderCopy copy) { StoreCopy(std::move(copy)); })) {}

void SpeakerOrders::SendCopy(const ControllerContext& context, const SpeakerOrderCopy& copy) {
  std::vector<NodeId> node_ids;
  for (const NodeRecord* node : RankNodesByHash(context.membership.GetSchedulableNodes(), copy.call_id)) {
    if (node_ids.size() + 1 == kSettingsCopyCount) break;
    if (node->identity != context.membership.GetSelf().identity) node_ids.push_back(node->identity.id);
  }
  context.messenger.SendToMany(node_ids, copy);
}

std::vector<ParticipantId> SpeakerOrders::TakeOrder(const CallId& call_id) {
  auto entry = entries_.extract(call_id);
  return entry ? std::move(entry.mapped().participant_ids) : std::vector<ParticipantId>();
}

void SpeakerOrders::StoreCopy(SpeakerOrderCopy copy) {
  const Timestamp now = context_.scheduler.GetNow();
  entries_[copy.call_id] = {std::move(copy.participant_ids), now + kResumeTimeout};
  if (now < next_pruning_time_) return;
  next_pruning_time_ = now + kResumeTimeout;
  std::erase_if(entries_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
}

}  // namespace ronde
