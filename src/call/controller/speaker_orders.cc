#include "call/controller/speaker_orders.h"

#include "base/serialization.h"
#include "call/state/call_record.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// The controller and its two successors.
constexpr size_t kCopyCount = 3;

}  // namespace
namespace {

constexpr uint64_t kMaxLogSize = 8 << 20;

}  // namespace

SpeakerOrders::SpeakerOrders(const ControllerContext& context)
    : context_(context),
      copy_handler_(context.messenger.RegisterHandler<SpeakerOrderCopy>(
          [this](const MessageSender&, const SpeakerOrderCopy& copy) { InsertEntry(LogCopy(copy)); })) {
  if (context.disk == nullptr) return;
  log_.emplace(context.scheduler, *context.disk, ".speakers", kMaxLogSize, [this](ByteView record) {
    if (const Result<Entry> entry = Deserialize<Entry>(record)) InsertEntry(*entry);
  });
}

void SpeakerOrders::SendCopy(const SpeakerOrderCopy& copy) {
  LogCopy(copy);
  std::vector<NodeId> node_ids;
  for (const NodeRecord* node : RankNodesByHash(context_.membership.GetSchedulableNodes(), copy.call_id)) {
    if (node_ids.size() + 1 == kCopyCount) break;
    if (node->identity != context_.membership.GetSelf().identity) node_ids.push_back(node->identity.id);
  }
  context_.messenger.SendToMany(node_ids, copy);
}

std::vector<ParticipantId> SpeakerOrders::TakeOrder(const CallId& call_id) {
  auto entry = entries_.extract(call_id);
  return entry ? std::move(entry.mapped().copy.participant_ids) : std::vector<ParticipantId>();
}

SpeakerOrders::Entry SpeakerOrders::LogCopy(const SpeakerOrderCopy& copy) {
  Entry entry{copy, context_.scheduler.GetWallTime() + kResumeTimeout};
  if (log_) log_->AppendRecord(Serialize(entry), entry.expiry_time);
  return entry;
}

void SpeakerOrders::InsertEntry(const Entry& entry) {
  const WallTime now = context_.scheduler.GetWallTime();
  entries_[entry.copy.call_id] = entry;
  if (now < next_pruning_time_) return;
  next_pruning_time_ = now + kResumeTimeout;
  std::erase_if(entries_, [now](const auto& element) { return element.second.expiry_time <= now; });
}

}  // namespace ronde
